# `recover` kept a frozen range that a merge had already absorbed

**How it showed.** In seed 20003208 at `57ce1081`, a node applied a merge, and `larch recover` froze it a tenth of a second later. Its disk had the entry, but not yet the commit.
The plan founded the left range anew, which aborts the merge, and kept the right one. That thawed, at an epoch below the merged range's, and the audit objected.

**What it could cost.** No write: a log saves its commit index with each entry, so any log with a later write also knows of the merge. But a client keeps the highest epoch that it has heard of for each key,
so it would have ignored the right range's moves. That is by reading. With the audit off, our story's client was still served, since the range had not moved.

**Fix.** A plan keeps no frozen range. Both halves are founded anew, in a generation that is later than any epoch.

**Wrong guess.** Once we had seen that nothing was lost, we meant to excuse this in the audit. The audit was right.

**Test.** The scenario `recover-undoes-applied-merge`, and the mutant `recover-keeps-frozen-range`.
