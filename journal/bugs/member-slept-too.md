# A write was trusted to one member of its range, which had slept with its sender

**How it showed.** Two of six nodes could hear the others but not reach them, and their clocks ran far ahead. One took deliveries for ranges of which only the other had a replica, and both were suspended.
The callers repeated the deliveries elsewhere. The member woke and led again, and then the sender woke. 12 of 60 counted twice. In the simulator the Go client did the same in the sender's place.

**Found by.** An independent review, which attacked [the fix for a small lag](lag-hides-suspension.md).

**Cause.** Only a node with a replica went by [a majority of the voters](clocks-part-without-silence.md). Any other sender went by the node that it sent to, whose clock had stood still with its own.

**Fix.** Every node goes by the majority (`Member.timestamp`). A client knows too little of the nodes' clocks for that, so the node that gets its write judges it likewise, by what that node had heard when the write began (`forward.Links.Submit`).

**Test.** `TestNoWriteAppliesTwiceThoughItsNodeSleepsWithAMember` and `TestNoWriteAppliesTwiceThoughItsClientSleepsWithAMember`, which failed before. The review's case, on real processes, now counts each delivery once.

**Cost.** A Go client's write gets `TRYAGAIN` or `UNKNOWN` if it began before its range's leader last started, or when that had heard nothing of the majority for half a window. So it is for those in hand through a restart of every node, however brief.
Each such write takes the router's lock once on its node, to find its range. No format has changed.

**Mended later.** The client did not know why such a write was refused, and sent it again until its time was up. An independent review saw that after a restart of half a second.
The refusal now has the cause `Undated`, on which the client gives up at once. An older client ignores that cause. `TestAClientsWriteDoesNotHangOnceEveryNodeHasRestarted` failed before.
