# A suspension of the nodes hid one of a Go client, or of most other nodes

**How it showed.** Every node was suspended, clock and all, for three id windows. A client then began a write, and was suspended with it in hand. The nodes applied another caller's repeat, and forgot its id.
When the client woke its clock agreed with theirs, and the write counted twice. It did so too if only the range's majority had slept, while the client heard from the third node.
And among five nodes, the write of one that slept with two others counted twice, after the remaining two had lost a window.

**Found by.** Mending [the same for nodes](suspended-in-turn.md).

**Cause.** A client expected no word from the nodes, so their silence meant nothing to it, and it allowed for one lead over them all. A node took a majority of its neighbours for witnesses enough, though the rest could serve a range.

**Fix.** A client already fetched the topology every 30 to 60 s. It now does so at least eight times in a window, and the answer vouches for every node but those that are *apart*: silent, and enough to serve a range.
When it hears of a node after a quarter of a window without, its clock leaps by that silence. It keeps its lead over each node by itself (`clustertime/follower.go`).
A node's witnesses must leave the other neighbours no range's majority (`liveness/witness.go`).

**Test.** Scenario `suspended-client-in-turn` and the last story of `suspended-in-turn`, which catch the mutants `client-ignores-silence`, `minority-vouches-for-all` and `a-majority-of-witnesses-is-enough`;
`TestAnIdleClientHearsOfSilentNodesAndAgesItsWriteOnMeetingOne`. The simulator's client now hears of the nodes while it is idle, as the real one does.

**Cost.** At the default window a client sends nothing more; below 8 minutes it fetches the topology more often. The topology has a new field. While a neighbour is silent, a node looks through its map of ranges for each answer.
After a client has been cut off for about a window, or a range has been without its majority for as long, the client's writes in hand get `TRYAGAIN` or `UNKNOWN`, whatever their ranges. So do those of nodes.
A client that was itself stopped for over a quarter of a window leaps by up to a few times that, since old replies in its sockets look like clocks that have lost time. Writes that it begins on waking can then be refused too.

**Tried and failed.** With a lead for each node, the delays of single readings would add up in the clock, which also times a client's rounds. So a lead counts only in whole steps of 120 ms.
At first a client that had been stopped leapt once for each node, and refused writes that were begun after it woke; an independent review found that. One leap now covers the nodes that were silent
as long and whose clocks agree (`TestAClientLeapsOnceForASilenceOfAllNodesUnlessTheirClocksDiffer`).

**What was left.** [Nodes that are not each other's neighbours](distant-nodes-sleep-in-turn.md), which has since been mended.
