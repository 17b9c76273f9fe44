# Open: a suspension of every node can hide one of a Go client

**This is open.** Scenario `known-issue-client-sleeps-in-turn` shows it, and is expected to fail.

**How it shows.** Every node is suspended, clock and all, for three id windows. A client then begins a write, and is suspended with it in hand. The nodes apply another caller's repeat, and forget its id.
When the client wakes its clock agrees with theirs, and the write counts twice.

**Found by.** Its developer, while mending [the same for nodes](bug-suspended-in-turn.md).

**Why it is not mended.** A node knows that its neighbours have been silent, since it expects heartbeats. A client expects nothing. If it sleeps before its first sending, then it and the nodes see just what they see when an idle client writes
to a healthy cluster: no clock that they have has measured either standstill. The nodes' rule would refuse the first write after every idle spell.

**Not tried.** Heartbeats from idle clients, which would keep every connection open. Taking a step of the wall clock for a suspension, which helps only once something has set that clock.

**Of the same kind**, by reading: in a cluster with more nodes than replicas, a node that sleeps together with most of its neighbours, after the others have lost a window.
