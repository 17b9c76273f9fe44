# Close every folder to the old build before anything new is written

## The problem

Formats were positional and had to match exactly, so each new one stopped every node. It was worse than a refusal, too: a range's checksum
covers its encoded `Meta`, so the first replica to run a build with one more field would have been outvoted and erased.

## What was decided

One number versions everything. A build speaks its own and the one before. What it writes goes by a version that is stored in the range, the
directory or the folder's label, and never by the build. [The architecture](../docs/architecture.md#upgrades) has the four steps of finalizing.

950f4fe cannot take part, since it has none of this. Its folders open whole, all nodes stop once, and there is no way back but copies.
So the released code has one version, and nothing to upgrade to. That is why the tag `nextformat` exists: it builds a made-up successor.

## The options

These were settled by argument and by mutants. None was built twice, since none is on the hot path.

| Question | Lost | Chosen |
|---|---|---|
| How does a structure grow? | Trailing fields: a descriptor lies inside `Meta`, replies and plans, so its end is not known. A count of fields: it changes bytes that are already stored. | A group of tagged fields behind `80 00`, a zero spelt in two bytes, with which no varint of ours begins. An empty group takes no bytes. |
| Is an unknown field skipped? | Skipping loses replicated state without a sign. | It is refused. Nothing new is written while an old build can meet it. |
| When is the version raised? | In one step, once every node's record names the new build. A node can go back between its record and that step. The mutant `activates-before-folders-are-closed` is this design. | In two. Each node first raises its label, which the old build refuses. |
| What does a link negotiate? | A version for each link, by which messages are encoded. But a message is queued before its link is dialled, may be relayed, and its receiver may restart as the old build meanwhile. | Only whether the two can talk. Messages go by the cluster's version, and name their own form. A client's stream has no such queue, and does agree on a version. |
| Does a node that is down block finalizing? | Going on without it leaves its folder open to the old build. | It blocks until it is back or removed. The cluster serves meanwhile. |
| Does finalizing happen by itself? | It would take away the way back at the moment when the last node restarts. | The operator asks. `status` warns until then. |

## What we got wrong

- We took the label for proof that finalizing had begun, so that a directory which `larch recover` founds from stale caches heals itself.
  Two folders break that: one that a cluster admitted but that then joins another, and a clone that was finalized apart and is replaced at home.
  Either would have finalized a cluster unasked. Both now take their cluster's version anew. Reading found this, and no test did.
- We meant the two steps to make an old build impossible afterwards. An old copy of a volume is still open to it, so the handshake,
  the snapshot's receiver and the switch itself each refuse as well.
- We meant to have a mutant raise Pebble's format early. The pinned one is already Pebble's newest, so there is only a test that holds the pin.
- Three mutants survived their first scenarios. A seed that was meant to be stale had heard the news from its own seeds, and the rehearsal's migration
  overwrote what a wrong replay had counted. The third had `larch recover` skip a switch in a log's uncommitted tail. We dropped it: the switch's commit
  is logged before any entry of the new format, so we found no story in which that matters.
- The scenarios see a difference between the two builds only under the tag `invariants`, and the mutants are built without it. So each of these mutants turns the rehearsal on for itself.

## Figures

Three nodes were rolled forward, back and forward, and one was killed during finalizing, while twelve callers used the Go client, Redis and gRPC.
All 34,574 answers were right, none was an error, and the slowest took 66 ms. That is a light load, on shared cores.
Seven more runs on a crowded machine had no error either, and their slowest answer took 348 ms.
In the released build, the rehearsal's branches are constants that the compiler removes, and no timer runs until finalizing begins.
