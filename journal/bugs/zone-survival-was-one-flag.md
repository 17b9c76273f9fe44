# The survival of a zone was one flag for the whole fleet

**How it showed.** The stores had their home in east/a, east/a and east/b, beside a standby region with one zone. `node remove` of east/b succeeded, and so did `status --wait`. No store sold once east/a was lost.

**Found by.** An independent review of the changes to survival, on real processes.

**Cause.** The standby's zone could have the majority of some copyset, so the flag was false already. But the stores' home left the standby only one place.

**Fix.** Each placement has its own demand: a zone counts only if the homes leave its region a majority of the places. `PlacesAtHome` gives those places to the copysets and to the demand alike. Drains, `config set replicas`, `rule set` and `rule remove` compare each placement's demand before and after.

**Test.** `TestAChangeThatWouldEndASurvivalIsRefused`, and `TestADemandAsksForAZoneWheneverItsCopysetsGiveThat`, which compares the demand with the copysets in both directions.
