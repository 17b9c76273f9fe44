# After a power cut, ranges with two voters and a learner never elected a leader

**How it showed.** The power failed while a third replica was being added, and the learner's disk had been the quickest. Every node came back intact, and ranges had no leader for good.

**Cause.** Two voters that recover must hold out for the learner's log, since it may have been a voter in a majority that one of them has forgotten. But a learner cannot be elected, and only a leader sent entries.

**Fix.** A voter that holds out, and has no leader, copies the end of the learner's log (`replica/tail.go`). Its log only becomes more up to date, and it acknowledges nothing that is counted. It can then be elected.

**Test.** The scenario `learner-has-best-log`, and the mutant `voters-wait-for-a-learner`.

The reproduction in which `larch recover` had to free those ranges can no longer strand any, since this fix frees them first. Voters are still stranded if the learner dies
before they have its log. The scenario `recover-frees-stranded` holds that `recover` frees them, and `TestRecoveryPlans` that it goes on from the learner if that answers.

**Cost.** Two new kinds of message, in wire format 7.

**Tried and failed.** Having the leader send a learner only what is on its own disk was tried by an independent review, and left some ranges stranded.

**Found by.** An independent review.
