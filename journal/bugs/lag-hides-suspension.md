# Clocks that were behind by little, or had not been heard, hid a suspension

**How it showed.** In both cases a node was cut off, the others' clocks were behind its own, and it was suspended with deliveries in hand.

- The node had just restarted, and had not yet heard the range's other members. 21 of 60 counted twice.
- The others were only 0.4 of a window behind. The node held repeats, sent 0.85 of a window after the first copies, and slept for 0.45. All 20 counted twice.

**Found by.** An independent review, which attacked [the fix for a larger lag](clocks-part-without-silence.md).

**Cause.** `Readings.Behind` held nothing against the time before a node was first heard of, and the witnesses count its silence only from our own start.
And a lag of under half a window was allowed. A first copy can afford that. But it makes a repeat look as much later, and so shortens the window for it.

**Fix.** The time before a node is first heard of is a lapse like any other. A node that restarts hears of all the others in its first heartbeat, and takes no write before that.

A copy is also made older by the *lead* that its node's clock had when the write began (`Readings.Timestamp`). That is the lead over a majority of the voters, [whoever sends it](member-slept-too.md).
The lead is measured from the last reading that was heard, and grows with our own leaps. A silence by itself adds nothing to it, and a lead of up to 120 ms is ignored, since every id outlasts its window by that.

**Test.** `TestNoWriteAppliesTwiceThoughItsNodeRestartsAndSleeps` and `TestALateRepeatIsKnownThoughItsNodeSleepsUnheard` failed before. The second now has a smaller lag too, a later repeat, and a node without a replica.
`TestACopyIsOlderByTheLeadThatWasKnownWhenItBegan`. The review's two cases, on real processes, now count each delivery once. [A narrower one is open](majority-sleeps-after-leap.md).

**Cost.** A write gets `TRYAGAIN` or `UNKNOWN` if it began before its node had heard of the range's majority, even if they start in time.
A write that began with a lead can find a name that is past its window by as much, and get its first answer. So it is for a heartbeat or so after a leap or a pause. Cuts of about 2 s have aged writes too, by up to 1.7 s. That is [an open bug](early-date-keeps-name.md).
No format has changed.

**Mended later.** News of a distant node was rounded down, by up to a sixteenth of a window, and a node that had just started took that for a lead. An independent review's deliveries, under names that were 2.9 s past their window,
then got the old answer. A reading now runs on while it waits to be passed on, within its sixteenth. `TestOldNewsIsNoLeadAndVouchesForNoMore` failed before.

**Thought through, and dropped.** A range could remember every id for longer, by the lag that is allowed. But a name is promised to be free again after the window.
