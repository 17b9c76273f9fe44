# What a standstill held up looks new if it takes over two minutes to cross its link

**How it shows.** As in [the quicker case](backlog-on-narrower-link.md): a repeat waits on its caller's machine while a node stands still for an id window, and then counts twice. What is ahead of it must take over two minutes
to come, as 4 MiB do at 280 kbit/s, or ten times as long as the standstill. Or its link must all but stop for a second on the way.
After [a standstill of under four fifths of the window](brief-pause-refuses-batches.md), a backlog is known only at 2 Mbit/s or more. Its link must then use up the rest of the window.

**Found by.** Mending that.

**Why no node can close it.** Take a backlog that comes at some pace, and a client that begins to send the same commands at that pace once the node has woken. The node gets the same packets at the same times, and Redis's protocol has no way to ask
a client when it sent something. So whenever the node begins to serve the second, it applies the first. To go on doubting would refuse a modest client's writes for hours.
Closing the connection is no better, since libraries then send what was waiting on a new one.

**Tried.** A lower threshold, with the size of the segments to spare most new commands. It [mended links down to 100 kbit/s](backlog-on-narrower-link.md), which was the narrowest that was run.

**Test.** `TestABacklogKeepsItsAgeHoweverLongItTakesToCross`, which is expected to fail.

**Closed.** By [ticks](../ticks.md), as a rule: a node closes the connection that it held up, so it now takes a delay of 24 hours and a library that sends the command again.
