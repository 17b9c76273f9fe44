# Steady-state replication is Larch's own code, and raft makes every other decision

**Problem.** With 500 ranges most entries hold one or two writes, and a node handles some 55,000 entries a second. In a
profile at 450,000 commands/s, stepping was 32% of a node, as much as applying, and etcd's raft made about 45% of its
garbage. An entry passes through six or so messages, each field of which is an allocation, and they are all cold again
by the time that the sync or the answer comes back.

| Option | |
|---|---|
| Let writes gather for longer | Halving the entries would take a gap of about 12 ms, of the 20 that a command has |
| Send to one follower at once, and to the other in batches | By our estimate 5% of the CPU, and the slower follower would no longer be hidden |
| Write our own Raft | The cleanest code, and the end of everybody else's testing of elections and changes of members |
| Drop a leader's RawNode, and replay its election to get one back | Each return costs an entry, and blocks changes of members until that is applied |
| **Keep raft for every decision, and leave it out where there is none** | Chosen |

A follower's whole state is in its log, so it *dozes*: it drops its RawNode, and makes another when a message is anything
but the next entries or a heartbeat from its leader. A leader cannot be rebuilt like that, so it *coasts*: it appends,
sends and commits by itself, and tells raft of up to 64 entries at once, by proposing as many blank ones and dropping
the appends that come of them. Raft ends in the state that it would have reached anyway. Both now take committed
entries from the log themselves, which made the apply half simpler.

One 10 or 20 s profile of one node each, on a busy Xeon VM, 20 million keys, 450,000 commands/s:

| | Cores spent stepping | Seconds between collections |
|---|--:|--:|
| Before | 1.09 | 6 |
| Followers doze | 0.83 | 7 |
| Leaders coast too | 0.66 | 10 |
| Their messages are used again | 0.71, with a compaction beside it | 12 to 16 |

The total hardly fell (23 to 24 µs a command throughout), because a node with time to spare spends it on smaller frames.
What was gained is room, and fewer collections.

**Measured again, with a switch.** Each side is now a type of its own, and `--no-fast-path` turns both off. We had agreed to delete them if they were worth less than a tenth of the held rate.
In the shop [they save a fifth of the CPU](earlier-three-nodes.md#what-the-fast-paths-are-worth), and without them the nodes fell behind at a rate that they otherwise kept up with. So they stay.
The first figures above had hidden that, because a node with one client and time to spare spends what it saves.

**What failed.** The first coasting leader dropped *everything* that raft wanted sent when it was told. One of those things
can be raft's only request for a snapshot, and a follower then never caught up: 2 seeds of 3,000. An independent review found
the other fault: coasting could begin with an entry still uncommitted, and a late acknowledgement then committed it
behind raft's back (scenario `late-acknowledgement`). A mutant that takes entries from any term survived 1,000 seeds, and
needed a scenario of its own.

**Wrong guess.** That what raft says in a Ready is either needed now or said again later.

A leader now drops its RawNode after all, and both paths serve many ranges together: see [replication by rounds](replication-by-rounds.md).
