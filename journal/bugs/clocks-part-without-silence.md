# A node trusted a range's other members though their clocks were far behind

**How it showed.** Among three nodes, one could hear the others but not reach them. They fell two id windows behind its clock. It took 20 deliveries and was suspended, and the callers repeated them at once through the others.
It woke after the ids had been forgotten, the cut healed, and all 20 counted twice. An ordinary partition did the same, if the node's clock leapt twice just after the cut.

**Found by.** An independent review.

**Cause.** A clock that is behind hides as long a suspension. A range's members left that to their [witnesses](suspended-node-after-outage.md), who are asked only after a restart or a long silence.
But clocks can part without either. Heartbeats that come one way are no silence, and a leap takes no time.

**Fix.** Members too go by [what had been heard of the clocks](distant-nodes-sleep-in-turn.md) when the write began. If a majority of the range's voters were then half a window behind (`Readings.Behind`), the copy goes as one of any age, and is refused.
That holds for the node's own replica too. Otherwise each majority that can have served the range has a voter that was near, and the others have taken its time. So one member that is down or behind changes nothing.

**Test.** `TestNoWriteAppliesTwiceThoughItsNodeSleepsUnheard`, which failed before, and `TestANodeIsBehindOnlyForWritesThatBeganInALapse`. The review's cases now count each delivery once. [Two narrower ones](lag-hides-suspension.md) were mended later.

**Cost.** A write gets `TRYAGAIN` or `UNKNOWN` if it began when its node had heard nothing of the range's majority for half a window, even if they return in time. After a node has been paused for as long, or cluster time has leapt by as much, that lasts until the next heartbeats.
Three nodes under load were killed, restarted and paused, alone and together, with a window of 10 s. No write was refused for its age, before the fix or after.

**Thought through, and dropped.** To ask `Readings.InStep` of each member would refuse the writes in hand when a node that had long been down became leader. To leap on meeting a clock that is behind would leave it further behind, and leap again.
