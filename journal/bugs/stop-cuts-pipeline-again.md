# The new planned stop cut pipelines in half, which libraries send again

**How it showed.** Four clients each sent pipelines of 600 `INCR`s back to back, in pieces 30 ms apart, while their node got SIGTERM. Three were closed in mid-pipeline,
with 300 to 360 commands applied. `950f4fe` had applied none. So [a mended double](stop-cuts-pipeline.md) had returned.

**Found by** an independent review.

**Cause.** The old stop refused writes, so a pipeline that began during it could be cut without harm. [The new one](../planned-stop.md) serves them, but after 2.5 s took any gap between two commands
for the end of a pipeline. For input in pieces of under 512 bytes it did so at once.

**Fix.** A hurried connection is closed only after 250 ms of silence. If it leaves none for 2.5 s, the node keeps its last reply back. A client that is still sending goes on, and one that has finished falls silent,
and gets the reply and the close together.

**Test.** `TestAStoppingPortClosesBetweenTwoPipelines`.

**Cost.** With a busy caller of `INCR`, a stop takes 2.75 s, and one reply is 250 ms late. A shared connection that is never silent is read for 5 s, and not 3.3.

**Not covered.** A pipeline that is still coming after those 5 s. And a command that crosses the close is never run, but node-redis and redis-py 4 report a broken connection for it.
