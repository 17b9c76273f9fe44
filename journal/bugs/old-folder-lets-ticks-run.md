# Ranges forgot carts before a late recovery, if a lost node was back on an old folder

**Found by** an independent review of recovery, on real processes, with an id window of 5 s.

**How it showed.** Two of a range's three nodes lost their disks, and one started on a backup of its folder. The ticks went on. After a recovery 30 s later, two transfers and two carts were half made, none was listed, and `larch verify` passed.

**Cause.** The directory's leader [stopped the ticks](tail-misleads-the-mend.md) only when most of a range's nodes were silent. It took a node that answers for a voter, and knew only of its neighbours and of nodes that had been given up.

**Fix.** A voter that has had no leader for 3 s tells the directory's nodes so in each round, and they read from that range. The ticks stand still until it answers, or for 3 s after it has failed to. A damaged replica does not speak, since no recovery could go on from it.
The old rule stays for a range none of whose replicas is running.

The time is needed since an election looks the same for a second. With a short id window, ticks that stopped at every failover would have the packages' dates refused.

| Option | Why not |
|---|---|
| Believe the voter | We did at first. A second review put one node behind a firewall, and the ticks stood still for as long, while every range served. |
| Read every range before each tick | It needs no time, but wakes all dormant ranges each minute. |
| A flag in each node's heartbeat | Only neighbours hear it. |

**Tests.** The scenario `recover-late-beside-an-old-disk`, and `TestANodeThatHearsNobodyDoesNotStopTheTicks`.
