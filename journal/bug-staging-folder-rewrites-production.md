# One staging node with production's `--join` replaced production's counts with its own

**How it showed.** A staging cluster had run from copies of production's folders. One of its nodes was started with production's `--join` while its original was down, and production served staging's counts.

**Cause.** The seed took it for a node that had moved. It believed all the addresses that came with it, and then its incarnations and its logs, which had later terms.

**Fix.** Peers are heard only at the address on record, so a copy can get in only by a move, and that is where it is checked (`Directory.vet`). The check runs both ways: on a node that asks a seed, and on a seed's welcome.

- A member is not believed while it has a new address for the seed itself, or for a node that the seed hears where it is. Gossip is held to the same.
- A member may bear a *trace* of a decision that the seed's cache lacks: an address that some directory has committed, a node id, or a reform made at an address that is not on record.
  The seed then reads its own directory, through its majority. If the trace is still not there, there are two clusters. That is written in the directory, so it is still known on a day without a majority.

**Test.** The scenarios `forked-copy` and `forked-copy-reformed`, with the mutants `seed-believes-news-of-live-nodes`, `seed-admits-another-history` and `fork-is-forgotten`.

**Cost.** A node that has been away while others moved or joined, and cannot reach its directory, believes them two seconds later than it did.
A survivor that was moved to a new address and then recovered is just like a staging copy to the lost nodes, should a majority of them return on their old folders. They ignore it, and must be emptied.
Of the two mistakes, that is the one which erases nothing.

**What is left.** A seed with no majority must believe a trace that it meets for the first time, or a node that had been away could never find the others.
A copy that is recovered at its original's very address, on a network of its own, is the same as the original behind a cut. A welcome does not say whether its sender has reformed a range, so a node whose
`--join` names a one-folder copy without a replica of the directory believes it, if the original is down.

**Tried and failed.** Going by live addresses alone misses a copy of one folder, which has moved nobody else.
