# A stranded replica kept the only live copy of its merge to itself

**How it showed.** n1 and n3 committed a merge that n2 did not hear of. n3 came back on an old disk, without the frozen range, and was stranded at that merge.
n1 died before it had sent a snapshot. The range then waited for n1, though n2 and n3 had all of it between them.

**Found by.** Reading. It was listed as "a stranded replica tries the merge again only when its node restarts".

**Wrong guess.** So we first set out to retry the merge once the frozen range was back, and wrote that story. The range never came back: a checksum had removed its replica, and a frozen
range changes no members. And whoever could send the frozen range could as well apply the merge itself. It only lacks the entry.

**Fix.** A stranded replica says that it is stranded. A member without a leader then [fetches its committed entries](../missed-splits.md), applies the merge, and sends the snapshot.

**What is left.** If no live replica has the right range's keys, the range waits for one that has. That is so for any range.

**Test.** The scenario `stranded-replica-passes-merge-on`, and the mutant `stranded-replica-keeps-the-merge`. The first story held on only 4 seeds of 12, and a later one caught the mutant on only 6.
Run a new story on a dozen seeds, with and without its fix.
