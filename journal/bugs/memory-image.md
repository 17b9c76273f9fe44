# A machine that is resumed from an image of its memory trusts its old disk

**How it shows.** A virtual machine is put back to a snapshot of its memory and its disk. Its node has forgotten what it acknowledged since, and votes.
If the only other node that has those writes is away, they are lost.

**Why no fix is possible.** Take two runs, in which a snapshot is made of B while it is frozen. In the first, B is then woken, and A has died meanwhile. In the second, B is
woken, takes a write with A while C is cut off, and is put back to the snapshot as A dies. Every bit of B and of C is the same in both, and so is all that they can hear.
The first is one pause and one crash, after which B and C must serve. So they serve in the second too. Only the hypervisor knows the difference, and only some tell their guests.

To refuse in both would mean treating every pause as a reboot, and B need not know that it has paused. Its clocks were saved with its memory, and if C was down and not only cut off, C's cluster time has stood still too.
B and C then see what they would if A had just died and C had restarted, so B would have to refuse whenever one node dies and another restarts, though they are a majority on proven disks, and are promised to serve.

**Tried.** By reading: heartbeats say how far a folder has come, so a node that has heard B go further could tell it so. But the writes are lost only if C lacks them, and C then has seldom heard B either.

**What was mended.** Every way of putting a mark back [short of that](old-disk-with-its-mark.md).

**Test.** `TestAMachineThatIsResumedFromAnImageOfItsMemoryIsNotTrusted`, which is expected to fail.

**Found by.** An independent review.

**Closed as [an assumption](../../docs/recovery.md#what-larch-assumes-of-you)**, since [no design can mend it](../two-histories.md). The
test stays, to show what happens otherwise.
