# A node that has missed a move takes the others for clones (open)

**Found by.** The design of [two histories](../two-histories.md), and again by the simulator, in seed 75005040.

**How it shows.** The directory's nodes change their addresses while another node is away, and then restart once more. That node never hears them again, until it is restarted with `--moved`.
With one replica, its ranges are out of reach meanwhile.

**Cause.** A folder that has run at another address, unknown to us, and has restarted since, may be a clone from staging. Only the directory could say, and that is on the nodes in doubt.

**Tried and failed.** Believing such a node if it answers at an address in our own `--join`, which is also an operator's word. The seed then passed, and so did the first story below.
But in the second, n4 answered with staging's count of 7,001, where production had 11.

| | What has happened | What n4 must do |
|---|---|---|
| A move | n1 to n3 rebooted at other addresses, and restarted. | Join them. |
| Its twin | Their clones ran in staging, were put at those addresses, and restarted. The originals took a write, and are off. | Stay out. |

In both, n4 sees the same ids at the same addresses, with histories that continue those that it knew. A count of each node's moves would not help: real nodes can move twice.

**Test.** Scenario `known-issue-missed-move-taken-for-clones` is expected to fail, and has the twin.
