# A `larch recover` that had failed erased later writes, once its survivor's disk had room

**How it showed.** Two nodes were down, and another program had filled the survivor's disk. `larch recover` failed, for want of an answer. The two came back, reached every node, and served.
When space was freed the reform was completed, and 120 acknowledged sales were lost.

**Found by.** An independent review of operations.

**Cause.** [Nothing may hear of a reform until it is flushed](half-a-reform.md), and that had no bound. Meanwhile the survivor dropped the old members' messages, so they took it for a node that was down.

**Fix.** From the moment of the decision, the node answers such messages with the descriptor that it is going to have. Each replica that this would remove or reclaim becomes amnesiac, as a halted one does, and so waits for the survivor's answer.
If the reform is saved, that answer removes it. If a crash loses the reform, nothing has been discarded, and another `recover` goes on from the best log. Pieces and recreated ranges are treated alike.

**Test.** The scenario `recover-waits-for-its-disk`, with the mutants `unsaved-reform-is-silent` and `unsaved-reform-spares-children`.

**Cost.** One more kind of message, in wire format 9. Those ranges wait until the survivor's disk works, or until it is stopped and `recover` is run again. The command's error says so.
As after any reform, a majority that returns can serve for as long as it takes to hear from the survivor.

**Tried and failed.** By reading: to tell them that they are removed would erase the good copies on the word of a disk that may never save its own. To try a flush first only makes the case rarer.
