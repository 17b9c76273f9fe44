# The Go client stayed on a narrow link to a leader that it could have gone round

**How it showed.** Three nodes were healthy, and the client's link to one of them was narrow. Between 1,056 and 2,583 of 8,000 small increments failed, where none had before. No answer was wrong.

**Found by.** An independent attack on [the fix for a narrow link](narrow-link-starves-client.md), which caused it.

**Cause.** A link that crawled was excused without limit, so its node never counted as cut off, and every command queued behind the backlog.

**Fix.** Once a copy has waited 1.5 s on a crawling link, that link is *jammed* until it has not crawled for 2 s. New copies go to another member whose link is not, which passes them on, and so do the small ones that were stuck.
One that may itself be the jam, a large write or a read, is repeated only when another node has served a later call of its range, and only once: if the way round crawls too, the links share their narrow part.
None of the 8,000 fails now, nor any of the 200 large writes beside them, at 16 kbit/s, 400 kbit/s or 1 Mbit/s.

**Test.** `TestALeaderBehindANarrowLinkIsReachedThroughAnotherNode`, `TestAValueGoesRoundANarrowLinkOnlyOnce`.

**Cost.** When all links share the narrow part, some values cross it twice. At 2 Mbit/s, 30 `Get`s of 100 KB took 16.5 s, and 12.5 s over gRPC; 30 `Set`s took 24.7 s.

**What is left.** [A value whose range has no later call](lone-value-stays-on-narrow-link.md).
