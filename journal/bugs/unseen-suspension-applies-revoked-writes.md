# A machine whose clocks had all stopped applied the writes of a revoked token

**How it showed.** A node stood still while `revoke` waited it out and succeeded. It was built so that none of its clocks showed that. On waking it read 20 writes under the revoked token before it heard the news, and all were applied, four times of four.

**Found by.** An independent review. It was then staged on real processes.

**Cause.** Only the node that was asked judged how long its tokens could be trusted, and [by its own two clocks](suspended-machine-trusts-revoked-token.md).

**Fix.** The node that is to run a forwarded call [vouches for its token](unseen-suspension-trusts-token.md). None of those writes is applied now.

**Test.** `TestAForwardedCallIsVouchedForByItsLeader`.

**Cost.** With tokens, a forwarded call carries its token's name.

**Tried and failed.** At first a call carried the cluster time at which its node's trust ended, and cluster time was a third clock by which a node became unsure. That left out the ranges that the sleeper led, and [refused good tokens after a leap](leap-refuses-tokens.md).
Setting that time only in the router: an independent review had writes applied through a stream, which passes calls on without one.

**Thought through, and dropped.** The third clock alone: commands in the socket are read before any other node is heard.
