# `larch recover` waited three minutes for a ticket whose keeper was up

**How it showed.** A minute after the faults, every node was up, and only the directory had a leader. In the other ranges n4 waited for its fellows, and they for n4.

**Found by.** The simulator, in seed 81005349 at `6d91f669`.

**Cause.** A recovery's plan had excused n4. The others lost their marks before they had removed it, so they still refused n4, and needed the excuse anew.
`larch recover` was about to give it, but n3 had [left a ticket unclaimed](rollback-past-excuse.md). That wait ends once the keepers echo the lender's heartbeats.
The one keeper, n2, had been drained, so n3 sent it none, and the command waited 198 s for the ticket to lapse.

**Fix.** When `larch recover` asks such a node, it sends heartbeats to the keepers that have yet to echo one. It remembers those that have, since the heartbeats stop
15 s later, perhaps while the operator reads the proposal. The proof that ends the wait is the same as before.

**Wrong guess.** That the replicas were deadlocked. Their wait is right, and only an operator may end it. The command names just the first of its waits, so the trace hid this one.

**Test.** The scenario `excuse-asks-distant-keeper`. With the fix on that commit, the seed settles.
