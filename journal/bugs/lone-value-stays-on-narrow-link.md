# A Go client's lone large value stays on a narrow link

**How it shows.** A large write, or a read that is behind no large write, is on a link that crawls. It is not sent round by another node unless its range has a later call, and so takes as long as that link needs. No answer is wrong.

**Found by.** Mending [the same for small commands](client-stays-on-narrow-link.md).

**Why it is open.** Only a later call shows that another link is wider. If the narrow part is the client's own, a second copy makes the first twice as slow.

**Thought through, and dropped.** Sending a small probe by another node first. It overtakes the value on a shared narrow part too, as the small calls of `TestAValueGoesRoundANarrowLinkOnlyOnce` do, so every lone value would cross such a part twice.
A probe that is large enough to measure the other link has not been tried.

**Test.** `TestALoneValueGoesRoundANarrowLink`, which is expected to fail.

**Closed.** It [goes round once it cannot cross in time](../lone-values.md). The test passes.
