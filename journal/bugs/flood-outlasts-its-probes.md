# Strangers that had gone kept the probes waiting

**How it showed.** An independent review sent 5,000 requests a second for `/healthz` to a node without TLS, and hung up on each. Every honest probe failed during those
8 s and for 10 s afterwards, and the node grew from 145 MiB to 385. It came with the [throttle on strangers](key-updates-stall-cluster.md).

**Cause.** Each request booked a turn behind the last, and kept it though its connection was closed. So the queue had no bound, and a probe was displaced while it waited.

**Fix.** A connection's first request does not wait, and no other waits for longer than a turn of every connection takes.

**Test.** `TestStrangersThatHaveGoneKeepNoProbeWaiting`.

**Cost.** None.

**Found by.** An independent review.
