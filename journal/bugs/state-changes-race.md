# Changes of nodes' states could land late, or pass the check for too few nodes together

**How it showed.** Three `larch node remove` at once could all pass the check for too few nodes, though only two could be spared. No range lost a replica.
And a copy of a drain, which the command had sent to a second seed because the first was slow, could land after `larch node activate` and undo it.

**Found by.** An independent review. The first was staged with three requests at once, and the second by sending a request again.

**Cause.** Only the command checked that enough nodes would be left, before it wrote. And nothing put the writes in order.

**Fix.** Each change takes the next *turn*, which is one record in the directory, and writes under a guard on that record. So an earlier change has either happened or never will.
The node counts the active ones within the turn. A command that loses its turn tries the next.

**Test.** `TestDrainsThatBeginTogetherLeaveEnoughNodes` and `TestALateCopyOfADrainDoesNotUndoAnActivation`.

**Cost.** One more call, write and read for each change. A node refuses the request of an older `larch` command. Within the turn a node that is down still counts as active, as if it had failed just afterwards.

**Tried and failed.** By reading: if a node chose the turn for its caller, each hedged copy would take the turn of the one before, and on slow disks no change would ever be made.
