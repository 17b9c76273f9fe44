# Two moved nodes wait for each other beside a disk that was put back

Seeds 9,100,000 to 9,101,999 ran on `a7e60040`, and two failed: this one, 9101861, and [another](bug-interrupted-freeze-stays.md).

Within five seconds, n1 moves to a clone of its folder, n3's disk is put back to an old clone, n2 moves too, and n1 reboots with no loan.
A minute later all are up, but the directory's range has no leader: n1 waits for n2, and n2 and n3 wait for n1. A range with the same three members has a leader.

We have not traced it. The rule that a node on copied files cannot answer for a crashed one is the first suspect.
The simulator's operator did not run `larch recover`, since it expects only waits for the harmed disk, so that remedy is untried here.

**Test.** `TestSeedsThatDoNotSettle` is expected to fail. If a change makes the seed another run, replay it on `a7e60040`, and stage it as a scenario.
