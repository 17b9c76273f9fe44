# `ReserveCart` reported a cart as held though one line was not

**How it showed.** One line's range was away for a few seconds. `ReserveCart` failed with `ErrTryAgain` and released the other line. Called again under the same name, it succeeded, with that line not held.
And a repeat of a call that had succeeded released one line and left the other held, without a word.

**Found by.** An independent review of the clients.

**Cause.** It took a reserve's answer for the hold's present state, but a repeat gets its first answer even if the hold has ended. And it took "not applied" to mean "not held", though an earlier call may have made the hold.

**Fix.** Under a name that the caller chose, each line that may be held is then extended by a millisecond, which changes nothing and says whether it is live. If one has ended, the cart fails and is released.
If one is sold, the sale has begun, and nothing is released. Lines that were not applied are released too.

A line whose range is away for the whole of the call still cannot be released. The error now says so, and the hold expires by itself.

**Test.** `TestACartThatIsReservedAgainIsWholeOrReleased`, four of whose five cases failed before.

**Cost.** A named cart takes two writes for each line, and two round trips. If a line's range is away, it fails only after twice the client's timeout.

**Tried and failed.** At first only the lines that had been granted were asked about, and only while the caller's context lasted. An independent attack repeated the call in the middle of a sale with a context that had ended, and the unsold line was released.

**Since then.** A repeat in the middle of a sale still released the rest if every sold line was out of reach. [That is mended](failed-reserve-meets-sale.md) for a sale that `CommitCart` began.
