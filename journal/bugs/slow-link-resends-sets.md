# A pipeline of SETs that its library could not send in time applied twice

**Now a stated limit.** [The port no longer guesses](../the-redis-port-stops-guessing.md), and the fix below is deleted with its tests.

**Found by** reading, while [other resent pipelines](pipelines-are-resent.md) were mended.

**How it showed.** go-redis sent `SET price old`, and then more than its link carries in 5 s. It gave up and sent it all again, which undid what another client had
written meanwhile. So it was for a pipeline that was still coming 15 s into a planned stop.

**Cause.** A plain `SET` or `DEL` was applied as it came. Only an `INCR` waited for the end of its pipeline.

**Fix.** The first plain write of any long pipeline waits (`resp/hold.go`). None is begun if the client hangs up meanwhile, or if a stopping node cannot see the pipeline through.
A slow one that is too long to keep is left untouched until every library would have given up, and is then served if its client is still there.

**Tests.** `TestASetIsNotAppliedIfItsPipelineIsAbandoned` and `TestAStoppingPortBeginsNoWriteOfAPipelineThatItWillCut`.

**Wrong guess.** That a library and `redis-cli --pipe` differ only in reading their replies. They also differ in how long they wait.

**Cost.** A pipeline of `SET`s of over 1 KiB waits 0.5 ms for each kilobyte, up to 250 ms, as one of `INCR`s does. On a slow link its first reply comes when all of it has,
or after 10 s, and later if its client is outwaited. One connection of `redis-benchmark -t set -P 1000` had 12,000 and 14,000 a second, where format 9 had 21,000 and 26,000,
on three crowded cores. With larger values it is worse, since a connection that awaits pipelines of under 1 MiB moves at most 2 MB a second: an independent review measured 5 to 24 times less than format 9. [Most of that was won back](guard-refuses-loads.md).

**Not covered.** The `SET`s go ahead if a megabyte has come at 50 MB a second, if the pipeline stalls for 2.5 s or is still coming after 10 s, or if the node has no memory to read ahead.
To refuse those would refuse bulk loads. Their copy is [recognised by the same node](copy-returns-to-its-node.md), but [not by another](library-resends-after-lost-reply.md).

The hold can itself cause a copy. Behind a proxy that took 40 MB in 3.6 s and passed them on in 7 s, go-redis timed out in three runs of four on three crowded cores, probably since the `SET`s were begun only at the end.
A pipeline that is too slow for its increment now has all its plain writes refused as they come (`TestAPipelineThatIsTooSlowForItsIncrementHasNoSetBegun`).
One of only `SET`s is still held, and `TestASlowPipelineOfSetsIsAnsweredAsItComes` is expected to fail.
To refuse every pipeline that took over 2.5 s to come would close that, but would also refuse all those on a slow link with no proxy, whose timeouts for replies have yet to begin.
