# An id is remembered for at least a day, by the directory's ticks, and no age is guessed

This supersedes [ids-and-time](ids-and-time.md). [docs/time.md](../docs/time.md) describes the result.

## The problem

The contract said that a name is remembered for the window and is free afterwards. A command's age therefore had to be right in both directions, and no node can know it.
Each attack on that added a guard: leaps, witnesses, eras, readings, lockouts, and a look at the sizes of TCP segments. Fourteen bugs stayed open, and the guards refused healthy traffic.
At the defaults, a return that was delivered again after 630 s counted twice. Starting a replacement for a dead machine had the two healthy nodes refuse a busy connection for 121 s.

The mistake was the second promise. Without it, remembering for longer is always safe, and only a lower bound on time is needed.

## Options

| | Verdict |
|---|---|
| Keep ids for ever | About 6 TB a year on each of 120 nodes (calculated). |
| Sequence numbers for each sender | They cannot match a repeat through another node, and still need a horizon. |
| A stamp from the range's clock | It must be fetched after the command comes, and a suspension fits in between. |
| **One count in the directory** | Nobody can hear a tick before it exists, so no pause makes a stamp late. It costs a write a minute. |

A model of two nodes, a range and the directory was searched first: 4.4 million states, and 1.7 million for the range's clock. Its 17 broken variants are now mutants, and a scenario catches each.

## Where the code departs from the model

**A tick is a number of milliseconds.** The model's window is N ticks. But the period depends on the window, so a change of window would change what every mark means.
Adding the period to the count leaves nothing to convert. The window travels in the same record, and after a change the horizon stands still for ten periods.
That one rule covers a longer window, a shorter one, and a new generation.

We considered keeping each id for the window under which it settled. An operator with full disks would then wait a day for any room. So a cluster has one window.

**A gate belongs to one connection, and counts its bytes.** The model has one gate for a node, which rises once over unread bytes. But a running node that leaves one socket unread would then use up the window.
The kernel's count of received bytes is exact, and costs a system call for each connection in each minute. The guard before it made five a second.

**A gate is paced by the time for which its connection was attended.** In the model, any gate that falls five ticks behind is given up, so a long partition closes every connection.
But a node that is cut off reads its sockets all the while, and holds nothing up. Only a pause, a suspension, an unread socket or a cut that outlasts the window now freezes a gate. Marks allow seven periods for shorter ones.

**A frozen connection is not closed at once.** A library that awaits its handshake would send its repeats on a new connection, where they would look new.
We thought of giving it a new gate after the drain, and closing nothing. A backlog on a narrow link would then have been taken for new.

## The range's clock

Margins, refunds, regains and stalls made a ttl count from when its entry took effect. A caller cannot use that, since a slow reply looks like a slow commit. They are gone, with the list of pending holds that
could outgrow a snapshot's first message. Three of the six stories in which a hold was late remain, and [paused followers](bugs/paused-followers-lose-time.md) lose time again.

## What we got wrong

- We gave a mark to every range whose tree had any id. A small tree is never compacted, so with a short window no range ever rested, and five of the first twelve seeds did not settle. A range now has an agenda.
- We dated tokens and loads by a tick, behind a timestamp that never passes, and forgot that the listing of holds reads the same tree. The test against a model showed a load as a hold of -19.
- With a day's window, deletes of stock records could use up a full disk's reserve and keep commits out for a day. They now stop two floors sooner.
- Three mutants survived our first scenarios. One story held up a mark's read through a suspension, and never got the late answer to the range. It passed with and without the bug.
- Converting a deadline with the lower bound of a node's clock made it 1.2 s early after ten idle minutes. An independent review saw that.
- A gate saved up credit while it heard no tick, at twice real time, and looked at its socket only when a tick came. The review applied a repeat twice in three ways (`gates-after-silence`).
  A gate now looks every period, and a silence explains no more than its own length or the window.
- A frozen connection said only `TRYAGAIN`, and a caller who obeyed after a pause of six windows counted twice. `STALE` for all that was in the socket would lose a write that came a second before the node woke.
  So it is said only when the kernel proves the age.
- A Go client that was stopped for 760 s had three of four first writes refused, as in the release before. Stamping them again after the refusal would not help one that is in doubt, so they wait for a fresh tick.
  With a window of 20 s and stops of 30 s, they now take 12 ms.

## Results

Real processes on four shared cores, with id windows of 12 to 20 s. The figure is the longest time for which a pipelining client on a healthy node had no write taken.

| Repair | Now |
|---|--:|
| A new machine replaces one of three | 0.1 s |
| One of nine boots before its network | 0.1 s |
| One of fifteen returns after it was replaced, ten times | 0.3 s |

The simulator runs the three at the default settings.

On full disks of 300 MiB, with a day's window, all of 742,732 holds were committed or released in 27 s. Writes resumed 31 s after the window was set to 10 s.

## What stays

A repeat that something outside Larch keeps for longer than the window applies again. No bounded memory can end that, since a forgotten id looks like a new one.
That includes a library which keeps one while its handshakes are refused. While the directory is down nothing is forgotten. The proof assumes one directory.
