# Two nodes that `larch recover` had given up served before they heard of it, with no cut

**How it showed.** They returned together, on a whole network. If they had been frozen, one still led, and they gave old counts at once. With the survivor drained since, up to 128 acknowledged writes were lost.
If they restarted while the survivor stood still for 1.2 s, up to 30 were, though three other nodes knew of the reform.

**Found by.** An independent review of operations.

**Cause.** The two were a majority, and nothing made them wait for the news that was on its way.

**Fix.** After a start, or a standstill of over two seconds, a node serves no call as a leader until it is *abreast* (`Directory.Abreast`). Each neighbour must have answered a new heartbeat, or have had two seconds to.
And the node must have as much of the directory as they do, which holds the descriptors that remove its replicas. It votes and follows meanwhile.

**Test.** The scenario `recover-then-pair-returns`, with the mutants `returning-pair-serves-at-once` and `thawed-pair-serves-at-once`, and `TestANodeThatWasAwayIsAbreastOnlyOnceItHasItsNeighboursNews`.
The review's three cases then gave no old count and lost nothing, in two runs each.

**Cost.** While any neighbour is silent, a range whose leader has just started or thawed waits for up to two seconds. Otherwise it waits for a heartbeat and a pull of the directory. Each batch of calls reads the clock once more.

**What is left.** A pair that had been unplugged [still served at once](unplugged-pair-serves-at-once.md). A pair that hears no such news in those two seconds is [behind a cut](majority-behind-a-cut.md), for all it can tell. So is one whose machines were suspended, since their clocks show no standstill.
A write that a leader had taken before it froze can still be acknowledged as it thaws.

**Tried and failed.** By reading: to hold back votes and entries too would make every range that needs a restarted follower wait as long.
