# A crash after `larch recover` had halted a replica left its earlier child waiting too

**How it showed.** A range split, and was then halted. Its node crashed before the split was flushed. The child had been serving, and was in no need of `recover`, but now waited for the operator.

**Found by.** The simulator, in seed 2087.

**Cause.** A parent that replays a split passes its doubts on to the child's log. A halted one is amnesiac, though its disk has lost nothing.

**Fix.** A child that has a log already is doubted no more than the disk is.

**Test.** The last story of `recover-crashes`.

**Cost.** None.

**Tried and failed.** Nothing.
