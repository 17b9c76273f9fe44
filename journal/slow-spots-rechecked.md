# Four reports of slowness, looked at again

| The report | What we found |
|---|---|
| [Moves stalled](idle-nodes.md) while all of a range's nodes counted as slow. | It does not show in `TestRangesMoveAndSplitThoughAllTheirNodesAreSlow`, with nine nodes. Nothing was changed, the cause stays unproved, and it was not run again with 120. |
| [Healing a zone](fleet-rehearsal.md) slowed writes. | [The full run](whole-fleet.md#why-healing-hurt) had traced and mended it. `TestLinksThatComeBackInTurnDeposeNoLeader` has the fix. No fleet has confirmed it. |
| `larch verify` took up to 35 s among merges. | The likely cause is [the wait for a range that was merged away](bugs/verify-fails-among-merges.md). Among 1,480 merges on real processes, without other load, the slowest of 46 runs now takes 2.5 s. |
| One range delays others: by a cold page, by `larch verify`, or in a pipeline or cursor. | Nothing was changed. Redis replies in order, and a cursor or a backup must be whole. The rest is speed, within the deadlines. It [stays open](bugs/one-range-delays-others.md). |
