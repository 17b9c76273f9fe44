# TLS, thin connections and chores, measured on a busy machine

**Problem.** Several goals had been missed in one noisy trial, or never measured. These trials ran beside twelve busy cores, mostly once each, and the machine's speed varied by half.
They show where the time goes. Only a quiet machine can say whether a ratio holds.

## TLS and tokens

The goal is 90% of the rate. `larch bench --local --certs DIR` used the nodes' certificate, for which no second node must vouch. It now makes itself a token.

| The shop | Plain: CPU µs, p99 of writes | TLS and a token |
|---|---|---|
| Two-core nodes, 150,000/s | 23.9, 23 ms | 24.3, 19 ms |
| Four-core nodes, 450,000/s | 13.7, 12 ms | 16.9, 25 ms |

In the second pair, executing a write also took twice as long, and security has no part in that. So we added up the profile instead. Ciphers are 2.2% of it, the rest of TLS about 1.3%,
judging the token 1%, and the writes' term checks about 1.5%. That is 6%, so we changed nothing. We had expected the cost to be a system call for each record, but few messages fill one.

## Without pipelines

The goal is twice 950f4fe. The nodes had two cores, and each build its own generator. Cells are p99s of writes, in ms.

| | 950f4fe | Now |
|---|---|---|
| Redis, 1,000 connections | 35,000: 15. 50,000: 19. At most 66,000. | 70,000: 22. 100,000: 21. At most 100,000. |
| gRPC, by its library | 20,000: 15. 30,000: 45. | 20,000: 33. 40,000: 12. 60,000: 178. |

So both are near twice the held rate, and neither is clearly there. A thin connection's read and write are a floor: the most that it answers has risen only by half.

## Chores

None may be a tenth worse. [`chores`](../internal/harness/bench/cmd/chores/main.go) times them for any release. It gave the second figure of each pair, with a million rows on ten shared cores.
A forerunner gave the first, with four million rows on two-core nodes.

| Seconds | 950f4fe | Now | Now, with no history |
|---|---|---|--:|
| A first import | 3.8; 1.1 | 3.0; 0.9 | 0.8 |
| Export | 3.5; 0.9 | 3.6; 0.9 | 0.8 |
| 100,000 scans of 10 rows | 3.4; 4.1 | 3.7; **5.5** | 4.9 |
| 10,000 scans of 1,000 | 2.4; 2.7 | 2.6; 2.6 | 3.2 |
| 12,000 writes of 20 KB | 3.1; 4.0 | **3.9**; 3.9 | 2.7 |
| Reading them | 0.9; 1.4 | 0.9; 0.6 | 1.0 |
| Rebuilding a node, and verifying | 11.0 | 8.5, with the history's bytes too | 6.1 |

- **Large writes pay for the history,** which keeps each value for backups. The second copy goes through the journal and into a file, so a node wrote 1,850 MB in all, against 1,390.
  Merging large rows into their oldest run less often saved nothing (1,920 MB), and is not kept. Only a change that points at its row would.
- **A scan packs all of its range's unsaved rows that follow its start,** which was 12% of the node's CPU. These scans came within seconds of the import, before its last rows were saved. That is not mended.
- An export waits for the command line's one core.

## The first trial after a load

We watched 20 s of the shop straight after loading 20 million rows. For five seconds the median write took 11 to 13 ms, and afterwards 7 to 9. The load's compactions were over: they had 0.2% of the CPU.
But a sync took 1.55 ms, against 1.0 later. Every follower also executed its entries until its first save came, and 26 leaderships came to two of the nodes in four seconds.
The trials that missed had four seconds of warm-up or less, and so began inside that. We did not separate the three causes.
