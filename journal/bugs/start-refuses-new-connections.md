# A node that refused handshakes as it started refuses new connections' first writes

**How it shows.** A node with tokens restarts, and clients offer theirs while it is unsure of them, for 2.5 s. It is ready, and `larch status --wait` has passed. A second later a new connection's first write gets `TRYAGAIN`,
because the node "has only just started". That lasts for as long as the refusals did, up to 10 s. No answer is wrong.

**Found by.** An earlier review's reproduction of a revoked token's return. It now stops in its set-up, at a write that it does not retry. It did so in 9 runs of 9, and passed on `4e6cdf9`.
With a pause before that write it runs to its end, and the revoked token does nothing.

**Cause.** It is a cost of [dating such a connection from the first refusal](refused-handshakes-hold-repeat.md). That date is from before the node had heard the cluster's time, and no write with such a date is taken.
That fix stays, since without it repeats count twice.

**Thought through, and dropped.** Ignoring a short spell of refusals at a start. What a library had kept would then look younger than it is.
A request could instead carry two times, its date and the moment at which its node's clock gave it. But a leader that has just started [judges it too](member-slept-too.md), so that changes the wire format. It has not been built.

**Test.** `TestANodeThatRefusedHandshakesAsItStartedTakesANewConnectionsWrite`, which is expected to fail.

**Closed.** By [ticks](../ticks.md): there is no lockout. Its test is an ordinary one.
