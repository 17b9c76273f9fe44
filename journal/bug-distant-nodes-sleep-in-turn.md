# Open: in a large cluster, a suspension of distant nodes can hide another

**This is open.** `TestNoWriteAppliesTwiceThoughItsNodeSleepsAfterDistantOnes` shows it, and is expected to fail.

**How it shows.** It takes more than about a dozen nodes, so that some are not each other's neighbours. A range's majority loses an id window, and goes on cut off from every neighbour that could tell it so.
A node that is not their neighbour, or a Go client, is then suspended for a window with a write in hand, its clock stopped. It wakes, and reaches them before it has heard from anybody else. The write counts twice.

**Found by.** Its developer, while mending [the same among neighbours](bug-client-sleeps-in-turn.md).

**Why it is open.** The sleeper sees just what it would if it had not slept, and were sending its first write in a while to a healthy range. Only to have heard that range's silence *before* the write began tells the two apart.
A node hears only its neighbours, and a client only what some node has heard.

**Thought through, and dropped.** Taking every distant node for a silent one refuses the first write to it after each idle window, with no fault at all. Heartbeats between all pairs would mend it, at a million connections for a thousand nodes.
The directory learns of an absence only after `--replace-after`, and may be down itself.
