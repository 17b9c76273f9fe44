# `/readyz` passed on a node that has heard from nobody

**How it showed.** In a roll, a rebooted machine could not reach its peers for 25 s. Its `/readyz` passed after five, the next machine was rebooted, and every range was unavailable until that one was back.

**Cause.** `/readyz` does not wait for what only another node's return can mend.

**Why no fix is possible.** In a twin case the other machines are off, and an orchestrator will start the next only when this one is ready. The node hears nobody in both cases, and in the twin a probe that fails keeps the cluster down for good. A node's behaviour depends only on what it sees, so whatever fails the probe here fails it there too.

**What else was considered.** Whether the node has rebooted, or was stopped cleanly, is the same in both cases. So is a dial that times out: a machine that is off and one behind
a firewall are equally silent. A longer wait only moves the moment at which the probe passes, and slows every cold start by as much. The next node could refuse to stop while it is needed, but a reboot does not ask.

**Fix, in part.** Whoever runs the roll can see all the nodes. `deploy/roll.sh` now runs `larch status --wait` after each machine. An orchestrator that goes by `/readyz` alone is still exposed. No answer is wrong either way.

**Test.** The scenario `known-issue-ready-while-cut-off` is expected to fail. The twin is `ready-without-the-others`.

**Found by.** An independent review.

**Closed.** [The probe now fails](../can-stop.md), and a whole cluster is started in parallel. The twin was a choice of ours, and no law. The scenario is now `ready-while-cut-off`, and passes.
