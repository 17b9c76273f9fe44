# A pipeline of SETs that its library cannot send in time applies twice

**Open. Found by** reading, while [other resent pipelines](bug-pipelines-are-resent.md) were mended.

**How it shows.** go-redis sends `SET price old`, and then more than its link carries, or the node can refuse, in 5 s. It gives up and sends it all again.
The second copy undoes what another client has written meanwhile. A pipeline whose replies all fit in the buffers on their way, such as one of a few
thousand very large `SET`s, passes for a bulk load, and can outlast its library too.

**Cause.** A plain `SET` or `DEL` is applied as it comes. An `INCR` waits for the end of its pipeline.

**Why they do not wait too.** Take go-redis with such a pipeline, and `redis-cli --pipe` with the same bytes in a file that is too large to keep. The first must have nothing applied,
and the second everything. They differ only in that the second reads its replies, and until something has been applied there are none to read.

**Left to try.** This is not impossible. A node could keep such input on disk, and apply nothing until it has ended or its client has outstayed every library's timeout.
A file that ended sooner would then look like a library's pipeline, and be refused after 2.5 s.

**Test.** `TestASetIsNotAppliedIfItsPipelineIsAbandoned`, which is expected to fail.
