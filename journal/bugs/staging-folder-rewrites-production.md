# One staging node with production's `--join` replaced production's counts with its own

**How it showed.** A staging cluster had run from copies of production's folders. One of its nodes was started with production's `--join` while its original was down, and production served staging's counts.

**Cause.** The seed took it for a node that had moved. It believed all the addresses that came with it, and then its incarnations and its logs, which had later terms.

**Fix.** Peers are heard only at the address on record, so a copy can get in only by a move, and that is where it is checked (`Directory.vet`). The check runs both ways: on a node that asks a seed, and on a seed's welcome.

- A member is not believed while it has a new address for the seed itself, or for a node that the seed hears where it is. Gossip is held to the same.
- A member may bear a *trace* of a decision that the seed's cache lacks: an address that some directory has committed, a node id, or a reform made at an address that is not on record.
  The seed then reads its own directory, through its majority. If the trace is still not there, there are two clusters. That is written in the directory, so it is still known on a day without a majority.

**Test.** The scenarios `forked-copy`, `forked-copy-reformed` and `forked-copy-as-seed`, with the mutants `seed-believes-news-of-live-nodes`, `seed-admits-another-history` and `fork-is-forgotten`.

**Cost.** A node that has been away while others moved or joined, and cannot reach its directory, believes them two seconds later than it did.
A survivor that was moved and then recovered [looks like a copy too](moved-survivor-ignored.md).

**What is left.** A seed without a majority, and a copy that never moved: see [the next fix](recovered-copy-overrules-cluster.md).

**Tried and failed.** Going by live addresses alone misses a copy of one folder, which has moved nobody else.

**Found by.** An independent review.
