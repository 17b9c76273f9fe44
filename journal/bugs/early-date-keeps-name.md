# A command that is dated early can find a name that is past its window

**How it shows.** With a window of 20 s, one of three nodes was paused for 8. New deliveries were then sent on connections that had been open, under names that were 8 to 13 s past their window.
All 6 got the old answer, and were not counted. New connections were not affected.

**Found by.** An independent review.

**Cause.** A node knows only the earliest that a command can have been sent, and a range judges names as of then. After a pause, the first command on a connection may have been sent during it, and so is dated from its start.
A leap of cluster time, or [a lead over the range's clocks](lag-hides-suspension.md), dates a command early too.

**Test.** `TestANameIsFreeAfterItsWindowThoughItsCommandIsDatedEarly`, which is expected to fail.

**Tried and failed.** Dating that first command from when it came. But TCP may have sent it again, and a timely repeat could then count twice. `TestWhatComesFirstAfterAStandstillMayHaveBeenSentDuringIt` failed.

**Left to try.** A request could also carry the latest that it can have been sent, and be refused if its name counts at the one time and not at the other. That changes the disk and wire formats, and has not been built.

**Closed.** By [ticks](../ticks.md), as a rule: a name is remembered for at least the window, and is never to be used twice.
