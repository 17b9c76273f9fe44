# redis-rb sent a pipeline twice after its machine had taken a reply

**How it showed.** As in [the first case](ruby-blocked-in-write.md), but the other nodes stalled for 0.3 s. The `INCR` counted twice in 6 of 36 pipelines. It did so with no stall too, on starved cores.

**Found by.** An independent attack on that fix.

**Cause.** The first replies came late, and fitted in the sockets. They counted as heard, though redis-rb was still blocked in its write.
And if it was held up just after its `INCR`, [that pause hid the write](pause-hides-write.md), so the reads had longer.

**Fix.** A reply begins the time again only if the node has read all that the client has sent. A write counts until the connection has been silent for 0.8 s.

**Test.** `TestWhatBeganWithInfoHasItsTimeFromItsLastReply`, and `TestAPauseAfterInfoDoesNotHideAWrite`, which fail without it.
With the first part, none of 36 counted twice under the same load, but 7 of 24 did on starved cores. With both, none of 48 did there.

**Cost.** Availability. An ioredis that gives no name, and has written a plain value, has only 0.8 s for a pipeline that the node cannot take in at once, unless that is a bulk load.
Its reads that soon follow a write are refused when late, and not slowed. With no fault, pipelines like its own of 3,000 to 300,000 small commands had nothing refused, but [one with large replies has](old-ioredis-pipeline-refused.md).

**Tried and failed.** On starved cores it did not help to keep a pipeline's first deadline through its pauses, or to take back a reply's time when more input came.
