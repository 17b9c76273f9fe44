# What needs no group has left package `host`

**Problem.** Package `host` had 60 files, and twenty of its types held a pointer to the whole `Host`. So each could reach
anything, and a reader could not tell what it did reach. The janitor set the flusher's fields, and a test of the disk's
budget had to build half a host.

**Choice.** A job that needs nothing of a group gets a package, with a `Config` that lists what it uses. A job that has
state of its own within a group gets a type, and that type gets the methods.

| Job | Owner | What the host tells it |
|---|---|---|
| Sharing out the disk; the log's loan; the vacancy | [`diskspace`](../internal/multiraft/diskspace) | The bytes that are unsaved; the size of a state that is replaced |
| How long a history there is room for | [`retention`](../internal/multiraft/retention) | The least room in the ranges that are led here |
| Flushing, compacting and warming the store | [`upkeep`](../internal/multiraft/upkeep) | How long tasks wait; whether the node is serving |
| Whether the disk has stalled | [`stall`](../internal/multiraft/stall) | How long tasks wait |
| Holding entries and comparing saves; shipping them | `comparer` and `shipping`, in `host` | They still use the applier's machine |

| In `host`, without tests | Before | After |
|---|--:|--:|
| Files | 60 | 55 |
| Lines | 8,834 | 7,973 |
| Types that point to the `Host` | 20 | 15 |
| Methods of `Host` | 88 | 85 |
| Methods of `applier` | 85 | 63 |
| Methods of `group` | 78 | 78 |

The four packages have 1,120 lines, so the whole has grown by about 260: their configurations, and comments on what they export.

## What was left whole

**We guessed** that `Host` and `group` would shrink as `applier` did. They did not. The jobs that could leave were types already, and
what remains is of three kinds:

- **Interfaces.** 34 of `Host`'s methods are what the rest of the node calls, and 23 of `group`'s implement `replica.Host`.
- **A replica's life.** Snapshots, absorbing, departure and the vacancy all change one phase under one lock. Their safety lies in
  the order of a few calls: stop, apply the splits, flush, drop the log. A package for each would export that phase and that lock.
- **The way of a call.** Batches, rounds and the apply queue prefetch the fields of `group` and `applier` by their offsets.
  A boundary there would cost an interface call, or export the layout.

Merging, checksums, excuses and pegs have types of their own. Each works by posting to a group's step, so each stays beside `group`.

## One meaning for a word

| Word | It now means only | The other meanings are now |
|---|---|---|
| Mark | The proof that a disk is current | A *peg*, for a range's note of its clock at a tick; an *index*, for a place in a log |
| Token | A caller's credential | A *nonce*, for what all the copies of a write carry |
| Succession | A leader's quick transfer | A *replacement*, for a new folder that takes a node's id |

"Mark" is also still plain English, as in `--decimal-mark`. We did not call the nonce a request id, since an *id* is what a caller chooses.

## How we know that nothing changed

After each commit, seeds 1 to 36 of the simulator gave the same traces as before, byte for byte. The addresses of functions in a
trace's first line were left out. The way of a call has no new allocation, interface call or lock, by reading; it was not timed.
A `group` grew by two pointers, within its size class.

A search for dead code (`deadcode`, and exported names that occur once) found only five small names that tests alone use, and they stay. A search for
runs of six like lines found no logic that is written twice.
