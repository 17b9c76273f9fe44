# A stranger's handshakes kept peers, probes and clients out

**How it showed.** In an independent review, 700 connections that replayed one hello of 400 bytes at two nodes kept the third from serving after its restart, for all
the 17 s that it was watched. With 40 kB a second, probes took 4 s. And of 1,200 honest clients that connected at once to a node with an RSA key of 4,096 bits,
and tried again after 5 s, none got in within 30 s. The first and the last showed before handshakes were [computed a few at a time](key-updates-stall-cluster.md), too.

**Cause.** A port's handshakes waited in one queue, oldest first. A hello on P-521 costs ten milliseconds, and a self-signed chain a hundred. Once the queue was
longer than a caller's patience, all the work went to callers that had gone.

**Fix.** Hosts take turns, and one that has nobody waiting is let into a full queue. Of one host's handshakes the newest goes first, and those that have been answered
do not wait behind those that have yet to begin. The restarted node now serves in 3 s if the stranger has another address, and the crowd is in after 28 s.

**Test.** `TestOneHostsHandshakesDoNotKeepAnothersOut`, `TestACrowdOfImpatientClientsGetsIn`, `TestAHandshakeThatWaitsTooLongLeavesItsLine`.

**Cost.** While a host sends more handshakes than can be computed, its oldest fail.

**Not mended.** A stranger at a peer's own address cannot be told from it until the work is done.

**Found by.** An independent review.
