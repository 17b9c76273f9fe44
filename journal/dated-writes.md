# The packages date their writes, and the node judges the date

**Problem.** A repeat is safe only while its id is remembered. The packages judged that themselves, and [were wrong in three ways](bugs/packages-repeat-a-forgotten-write.md): their clock stood still in a suspension,
the window had been shorter than it was by then, or a copy was delayed after they had sent it. The Go client has none of these, since it stamps each write once.

| Option | Why not, or why |
|---|---|
| Also read a clock that runs through a suspension | A paused VM can stop all its clocks. The machine can also sleep between the check and the send, and a proxy is not covered. |
| Compare the cluster's ticks before a repeat | It covers the sleep and the window, in two languages. It covers no copy that is already on its way. |
| `TCP_USER_TIMEOUT`, for a forked child or a killed program | Node.js cannot set it, and a proxy is not covered. |
| Ask for the tick before each write that follows a silence | That adds a round trip to most of a quiet shop's writes. |
| Date a write by the last tick heard, with no estimate | **Chosen in the end.** It is exact. We first turned it down because a write after a silence of a window would be refused, and could not be repeated if that reply was lost. |
| `CLIENT SENTAT`, pipelined before the writes: the last tick heard, plus the time since | Chosen at first, and the command stays. The rule is written once, in `ticks.Reading.Covers`, and is applied as the copy arrives. |

The date stands for its connection, so a busy one sends it ten times a second. Its reply is the present tick, which keeps the date fresh. A node of 377cd68f shows no tick in `INFO`, and is sent no date.

**When the window has changed,** nobody knows any more what it was. But under any window an id is kept for 9.5 s of ticks. So a date of up to 9 s before the change is still safe, and an ordinary failover across a change is repeated.

**A date that runs ahead.** The estimate gains any time that the ticks lose while its connection is idle. We first accepted that, for an outage of the directory.
An independent review then shortened the window, which drops up to a minute, and had a proxy keep a copy for 35 s: both packages counted it twice.
So the node also refuses a date that is over two periods ahead of its tick. No copy can then settle long before its date. The package hears the tick with the refusal, and dates the write anew unless it is in doubt.
That refusal was final at first, so one node that was cut off, and had an old tick, ended sound repeats. It is now an ordinary one.

If the first write after such an idle spell met a frozen node, its repeats kept the false date, and it ended as unknown. A repeat may not take a truer date, since the first copy could then come late and count twice.
So a package hears a tick before a write whenever its last is a minute old, which is the default period. That costs a round trip after a minute without writes.
We first went by the window's own period. With a window of 10 s, nearly every write of a quiet till then took two round trips, and an earlier review's script could no longer get its first copy out before a cut.
A minute was [too long for a short window](bugs/postdated-copy-counts-twice.md), and seven ticks were too long for a window that had been shortened unawares.

**The estimate was the mistake.** Three reviews each found a way in which it ran ahead. Once a package asked for the tick after a silence, our reason for estimating had gone, and we did not notice. A date is now the last tick heard.

**Cost.** One run of `make bench-sdk`, on three busy cores, gave these medians for the package over its bare library: 1.10, 1.13 and 0.98 for one write at a time in Python, asyncio and TypeScript,
and 1.00, 1.00 and 1.06 for batches of writes. The manual's figures from before are 1.01, 1.00 and 1.14, and 1.04, 1.01 and 1.10. Single pairs ranged from 0.5 to 1.8, so a cost of a tenth would not show.

**Wrong guess.** That a second clock would do, since the sleep was the only case that had been reproduced.
