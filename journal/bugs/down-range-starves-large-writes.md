# Large writes to a range that was down starved those of healthy ranges

**How it showed.** With two of five nodes killed, 40 callers on a gRPC connection kept sending `Set`s of 500 KB to a range that had lost its majority. Such a `Set` for a healthy range had no answer in 15 s. Reads and small writes were not held up, and no answer was wrong.

**Found by.** An independent review suspected it, after [the same for reads](down-range-starves-grpc-reads.md). It was then staged on real processes.

**Cause.** A large request keeps its memory until it is answered. Each kept it for all the 5 s in which its router looked for a leader, and the others queued behind it.

**Fix.** Unlike a read, a write cannot give its memory back while it waits. So once calls have asked for a range's leader in vain for 2 s, a node's router refuses that range's writes of 32 KiB or more at once, whichever port they came by.
The healthy range then took 175 `Set`s in those 15 s, and the slowest took 1.8 s. With the two nodes frozen it was 165, and 2.3 s.

**Test.** `TestANodesLargeWriteWaitsOutAnElectionButNotARangeThatIsDown`.

**Cost.** A large write by Redis or gRPC gets `TRYAGAIN`, or `UNKNOWN`, if its range is without a leader for over 2 s. It used to wait for 2.5 or 5 s. The Go client waits as before.

**Thought through, and dropped.** Refusing whenever others wait for the memory. A flood of large values would then be refused at each split, with no fault.
