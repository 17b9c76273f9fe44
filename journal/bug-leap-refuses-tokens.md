# Open: a node's return can make the others refuse tokens for a moment

**How it shows.** One node of three is cut off for over a quarter of the id window, and returns. Its cluster time leaps, and the others' with it. For up to 0.3 s they answer valid tokens with `TRYAGAIN`, and close new Redis connections at `AUTH`. No answer is wrong.

**Found by.** An independent tester of the ports.

**Why it is open.** A node that hears a later time cannot tell that from [having been suspended itself](bug-unseen-suspension-applies-revoked-writes.md), until its neighbours have answered again. That bug was worse, so its fix stays.

**Test.** `TestANodeThatKeptRunningStaysSureThroughALeap`, which is expected to fail.
