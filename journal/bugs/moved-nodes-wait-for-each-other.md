# Two moved nodes seemed to wait for each other beside a disk that was put back

Seeds 9,100,000 to 9,101,999 ran on `a7e60040`, and two failed: this one, 9101861, and [another](interrupted-freeze-stays.md).
Within five seconds, n1 moves to a clone of its folder, n3's disk is put back to an old clone, n2 moves too, and n1 crashes.
A minute later all are up, but the directory's range has no leader: n1 waits for n2, and n2 and n3 wait for n1.

**Our first guess was wrong.** We suspected the rule that a node on copied files cannot answer for a crashed one. No copied files were involved.

**Cause.** n3 told n1 that its log had one more entry, and then lost that entry. A replica that is catching up answers with the best log that it has heard of,
so n1 passed the word on to n2, and after its crash heard it back from n2. All held out for an entry that nobody had, and each named whoever had told it.
The simulator's operator acts only on a wait for the harmed disk, and so did nothing. A real operator would have been misled alike.

**The wait itself is right.** If n1's disk is old too, that entry was acknowledged, and the nodes see exactly the same. Waiting keeps it, should n3's newer disk return.
We rejected forgetting a member's answer when its next incarnation gives a lower one, since that loses the write.

**Mended** in what is said. An answer now carries the node whose log had the entry, and the wait names that. With the simulator's operator unchanged, the seed then ran
`larch recover --excuse`, and passed. Where the rollback comes with a reboot, the node does not know that its disk is old, and only `--restored` helps.
`larch status` did not name that, and now does when every awaited node is running.

**Test.** The scenario `known-issue-rollback-after-answering-waits` stages the case, its remedy and its twin. [Most of the wait was mended later](rollback-after-answering-waits.md).
