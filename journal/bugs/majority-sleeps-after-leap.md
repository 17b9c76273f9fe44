# A majority that is suspended just after a leap can apply a late repeat twice

**How it showed.** In the simulator, with a window of 8 s. Two of a range's three voters were cut off from the third, and their cluster time was made to leap. Within half a second, one took a repeat that was sent in the last
sixteenth of the window, and both were suspended for 1.75 s. They woke, the cut healed, and the delivery counted twice, in 4 of 16 seeds. It has not shown with suspensions of 3 or 6 s, and has not been tried on real processes.

**Found by.** Attacking [the fix for a small lag](lag-hides-suspension.md).

**Cause.** The two were in step with each other, so the copy kept its timestamp. A leap does no harm once a stamp has taken it into the range's log. But they slept before they could make one,
and the third's clock made up for the leap just by running. So the repeat looked later by as long as they had slept.

**Test.** `TestALateRepeatIsKnownThoughAMajorityLeapsAndSleeps`, which is expected to fail.

**Tried and failed.** Making a copy older by its lead over any voter, and not over a majority. That mended a leap of a third of a window, but not one of a whole window.
The third voter then looks like one that is down, and to go by that one would refuse every write while it is.

Having a node leap after any silence in which it gave up its neighbours, and not only a long one. That mended every case. But then one node that was cut off for 3 s leapt by as much as it returned, with no suspension at all.
It had in hand a new delivery, under a name that was 2.5 s past its window. That was taken for a repeat, and never counted. A brief cut is far more common than this bug.

**Closed.** By [ticks](../ticks.md): nothing leaps. Its test is an ordinary one.
