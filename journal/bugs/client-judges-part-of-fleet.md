# The admin client judged a removal by a part of the fleet

**How it showed.** Beside a node without a region, a harmless `node remove` was refused for a false reason. And in two regions, the removal of a home's second node was accepted while its third had been dead for 5 s. The stores' majority left their home, and none sold once the other region was lost.

**Found by.** An independent review of the changes to survival, on real processes.

**Cause.** Only the client knows which nodes have just gone down, so it asks `CheckLeaving` too. Its fleet had neither copysets nor rules. Without copysets, any node that lacks a region makes all regions cease to count. Without rules, no home is checked.

**Fix.** The directory's reply has the copysets beside the rules, and the client judges the whole fleet. We did not send the list of absent nodes to the server instead: the drain's obstacle and the warning about zones need the fleet too, and a node of 377cd68f would ignore the list. Each roster now carries the rules, which are at most 512 KiB. A node of 377cd68f sends no copysets, so through it the false refusal remains.

**Test.** `TestADrainIsJudgedByTheWholeFleetAndByWhoIsUp`.
