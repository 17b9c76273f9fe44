# The entries that were kept for an absent node filled the others' memory

**Found** by an independent review of storage. With one node of three down, and 100,000 small writes a second, nodes of 256 MiB had 605 MiB after 160 s.

**Cause.** Each entry of the log has a slot of 16 bytes in memory. Only the log's bytes on disk were bounded.

**Fix.** The slots have a sixteenth of the memory. Beyond that, the ranges with more than their part give up what no live follower needs, and at an eighth the rest. The peak was then 231 MiB, after 11.6 million writes.

**Cost.** A node that has missed over a million entries for each 256 MiB gets snapshots of its busy ranges. An independent review saw that from half as many, since the share also counts spare room and entries that every follower has. A first trim of only those would help. Paging the slots out would avoid that, and was not tried.

**Test.** `TestTheLogKeepsNoMoreEntriesForAnAbsentNodeThanItHasMemoryFor`.
