# A recovery waited for ever for a member that had answered

**How it showed.** One simulated seed of 2,000 did not settle. n3's replica of the directory waited for n1, which was up, sound and answering twice a second.

**Cause.** Answers to a recovery request count only if their senders have met each other's present incarnations. n3 had been answered once by a run of n2 that n1 never met. That run stopped, and a clone of n2 in an earlier
incarnation took its place. So each of n1's 80 answers was out of date. The directory spreads incarnations that only some nodes have met, but the directory was the range that waited. `status` named n1, which was not at fault.

**Fix.** A recovery request to a member whose answer is out of date carries the incarnations that the other answers told of. n1 saves that before it answers, so its next answer counts. The range no longer needs the directory in order to recover.

**Wrong guesses.** That the simulator's operator had failed to step in; none was needed. And that every request could carry them. Three copies from different times then taught each other
their new incarnations, and `larch recover` no longer always saw that their histories differed. The scenario `recover-keeps-best-log` showed that.

**Test.** The scenario `answer-of-a-dead-clone`, which needs no seed. The seed, with the same faults up to their end, now settles.
