# `status --wait` succeeded while one zone had the majority

**How it showed.** A zone returned after its replicas had been rebuilt in another. The wait ended in 0.4 s, two seconds before they began to move back, and stopping the next zone stopped every range.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** Voters were judged only where there were regions.

**Fix.** Each leader judges its voters by `Demand.Check` whenever it is asked, and `status` lists the range as troubled. A node that restarts without `--zone` now keeps its zone.

**Test.** `TestVotersAreJudgedByZonesAsByRegions` and `TestStatusNamesTheRangesThatOneZoneHasMostOf`.
