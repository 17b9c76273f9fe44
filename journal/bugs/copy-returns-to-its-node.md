# A paused or starved node applied both copies of a library's write

**Found by** an independent review of the recorded promises.

**How it showed.** go-redis at its defaults sent single `INCR`s to a node that was paused for over 5 s, or starved of CPU for 11 s. Up to one for each caller counted twice.

**Cause.** The library hung up, and sent the write again on another connection. The node had either begun the first copy, or found it in its socket on waking and took it for fresh.

**Fix** (`resp/attempts.go`).

- A plain write is not begun if its client has hung up, and the kernel says that it has waited for 0.83 s. That holds wherever the next copy goes.
- The node remembers a pipeline whose client hung up after it had been owed replies for that long. The next from that host to begin with the same write gets `UNKNOWN`, untried, for as many
  writes as were begun. A copy can be read before the hang-up is, so it asks the kernel about the first connection itself.

**Tests** are in `attempts_test.go`. On real nodes, four pauses and five spells of starvation doubled nothing. Of about 195,000 `INCR`s, 40 got `UNKNOWN`.

**Cost.** One system call for each pipeline with a plain write. After such a hang-up, equal writes from that host get `UNKNOWN` for about a second, and otherwise the first within 20 s does.
That includes the beginning of a load that is interrupted and run again at once, unless [its end shows it to be one](guard-refuses-loads.md).

**Wrong guesses.** That writes in a paused node's socket were already refused as late: the poller dated them from when it woke. And that
[the two histories](library-resends-after-lost-reply.md) covered every pause. A node that wakes can see that its reply was not awaited.

**Not covered.** A copy that goes to another node, or to this one after a restart, and a hang-up that crosses the reply.
