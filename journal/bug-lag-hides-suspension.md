# Open: clocks that are behind can still hide a suspension

**How it showed.** In both cases a node was cut off, the others' clocks were behind its own, and it was suspended with deliveries in hand.

- The node had just restarted, and had not yet heard the range's other members. 21 of 60 counted twice.
- The others were only 0.4 of a window behind. The node held repeats, sent 0.85 of a window after the first copies, and slept for 0.45. All 20 counted twice.

**Found by.** An independent tester, who attacked [the fix for a larger lag](bug-clocks-part-without-silence.md).

**Cause.** `Readings.Behind` holds nothing against the time before a node was first heard of, and the witnesses count its silence only from our own start.
And a lag of under half a window is allowed. A first copy can afford that. But it makes a repeat look as much later, and so shortens the window for it.

**Test.** `TestNoWriteAppliesTwiceThoughItsNodeRestartsAndSleeps` and `TestALateRepeatIsKnownThoughItsNodeSleepsUnheard`, which are expected to fail.

**Left to try.** Neither of these has been built. The time from a node's start until it first hears of a member could count as a lapse. That must not refuse the first writes after an ordinary restart.
And a range could remember ids for longer by the lag that is allowed, or a copy be made older by the lag that was known when it began.
