# Holds expire by a clock in the log, and only a request's age crosses a link

Superseded by [ticks](ticks.md).

**Problem.** Every write leaves an id to be remembered for ten minutes, nearly every look-up misses, and ids must
follow their keys through splits. Earlier micro-benchmarks put a reserve at 40 to 50 µs a replica with a plain layout.

**Layouts considered.**

| Layout | A miss | A split | Forgetting |
|---|---|---|---|
| Inside the key's row | free | free | rewrites the row |
| In memory, journalled in pages | free | must sort every id | drops pages |
| A row each, beside the key | a Pebble read | free | a delete each |
| A row each, on a shelf for each generation, with a filter in memory | one cache miss a generation | free | one range deletion |

The first fails on arithmetic: under Zipf 0.99, about four writes in five go to keys with more than eight ids in the
window. The second cannot split a hot range in 20 ms. We built the last. Filters belong to a range and a generation,
and after a split both halves read the old ones and write new ones, so nothing is copied.

Our own retry tokens first shared the ids' filters. Every write looks for its token and almost none files one, so
they now have filters of their own, which stay small enough to live in the processor's cache.

**Holds** were at first a Go map of pointers and a `container/heap`. Together with the map of unsaved rows they were
the largest part of applying, and most of what the collector had to mark. Both are now flat arrays (`holds`,
`state.Pending`). In profiles on a busy machine the apply pool fell from 30% of a node's CPU to 19%, at 400,000
commands/s against 300,000; huge pages went in at the same time, so the credit is shared.

**A range's clock is a sum of intervals.** Each entry carries the time since the one before, as its leader saw it.
A new leader needs only to know when it received the last entry in its log, and any error makes the clock late, never
early. Absolute stamps would have had to be parsed out of the log's tail at every start and election.

**How old is a copy?** An age carried in the message misses the time spent in a paused node's socket. Correcting for
that hop by hop fails when a sender's own clock was frozen. So a request is dated once, in a cluster time that every
process keeps as the highest reading it has heard. A range judges receipts as of that date, so all copies of a request
see the same ones, and keeps receipts for two windows rather than one. That doubles their space on disk. Without it, a
caller's repeat that was sent just inside the window could be answered once and then, on our retry, applied again.

**The worst wrong guess.** We held that a wrong date could get a request refused, but never applied twice. One seed in
100,000 (1002267) showed otherwise. Cluster time survives a restart of every node only through the log, so two blackouts
in an idle spell set it back by more than the window. A write in doubt was then dated in the future, was refused as early
until time caught up with it, and arrived looking new, just after the receipt of its caller's other copy had ceased to
count. Moving the date back when a range said "early" closed that path, but not the one of a copy already on its way.

| Cure | Why not, or why |
|---|---|
| Nodes save cluster time, and clients date nothing later than they have heard | A node that outlives the others runs ahead just as a client does |
| Count the outage by the wall clock | Wrong clocks and outages come together |
| A new era of time after each blackout | Two islands begin two eras; and every write in flight ends `STALE` |
| **Only a write's age crosses a link** | Chosen. The receiver counts it back from a reading that it gave itself, in this run |

Our first version of it refused writes as `STALE` a little early, by the delay of the reply that had brought the reading;
the simulator found that in six seeds. The router now believes "stale" only once its own clock agrees.

No clock is ever set back now, and a write's date never changes at its sender, so the change took a rule away. It costs
one more round trip for the first write that a node forwards to another after a quarter of a window of silence.

An independent review then attacked it with whole clusters whose clocks nearly always disagree: long quiet spells, outages with and
without a survivor, and copies held up for up to twelve windows (`TestNoWriteAppliesTwiceWhileClocksDisagree`). The code
before the cure applied a write twice in 14 of its 40 seeds, and the code after it in none. Nor did 1,000 longer seeds, or
500 that stopped machines' clocks instead of restarting them. Of 500 that did both, one applied a write twice: a node
outlived the others' restart unheard, and was then suspended for 13 s with a command in hand. No clock in the cluster
measured that pause, and it was a stated limit until [it was mended](bugs/suspended-node-after-outage.md). [A narrower one is open](bugs/majority-sleeps-after-leap.md).

**A pause that was too short.** Redis commands and plain gRPC calls are dated when they are read, so a node that has stood
still for half a window closes its connections unread. We took any shorter pause for harmless. The same review found that it
is not: a repeat sent at 0.9 of the window, to a node paused for 0.4 of one, was dated past the window's end and applied
again, on real processes at the first try. The audit had sent such repeats, but paused for 0.9 of a window or more. Closing
connections after any pause of a second would punish every busy machine, so a node now moves its dates back by the length
of its recent standstills (then `pause.Listener.Lag`, and [now each socket's own record](bugs/two-pauses-count-twice.md)). We took an early date for safe, as one that only shortens the time left for retries. It applies nothing twice, but it
[can find a name that is past its window](bugs/early-date-keeps-name.md), and a new command is then answered and not applied.
It also got a command three seconds old refused as `STALE`, which `larch chaos` caught. The router now says that only of a
call that it has itself held for a window, and otherwise `TRYAGAIN` or `UNKNOWN`.

**Wrong guess.** We expected a node's cluster time to be right within milliseconds of its start, and harmless until
then. Both the simulator and the chaos runs soon had fresh writes refused as `STALE`. A node now dates nothing until
it has heard from another.

## A forgotten name stays forgotten

A review found a `COMMIT` that was answered `NOHOLD`, and then a later one that was answered `EXPIRED`. The second had waited through a restart, which the range's clock
had missed, so it seemed to have been sent before the first. About one heavy seed in 10,000 showed it.

We could not simply allow for the lost time. A copy that was held up by a paused node, whose clock is ahead, looks just the same, and must not be applied as new. Nor could `NOHOLD` wait until the receipt
was gone from the disk, which takes two windows. Our first mend refused every request older than the forgetting, and so let one key's answer refuse another's; the test that splits change no answer caught that.
Now the receipt itself is revoked, and only a request that would have seen it is refused (`df42a2e`).

**Superseded.** The generations are gone: each id is dated, and [merges drop it](rows-in-files.md). The two clocks remain. A write's date still never changes, but a copy of it
[is made older](bugs/lag-hides-suspension.md) if its range's clocks were behind. And a pause [no longer closes Redis connections](bugs/pause-breaks-connections.md).
