# The audit's relays fell behind on busy cores, and it blamed the nodes

**How it showed.** The audit failed with seed 914207: a cluster "never caught up".

**Cause.** A relay forks for each connection, and was itself forked from a worker that earlier scenarios had grown to 1.8 GB. On busy cores the forks took longer than a node's handshake may, for good.

**Fix.** Relays start in a fresh interpreter. No limit, workload or seed of the audit has changed.

**Test.** A script timed 100 connections through the relay of a small process and of a large one. It went with [the Python audit](../one-fault-runner.md).

**Cost.** None.

**Tried and failed.** Nothing.

**Found by.** An independent review.
