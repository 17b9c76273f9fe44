# One DNS name for all the nodes counted as one seed

**How it showed.** In three ways. A founder that was restored from a backup of when it was alone reached itself through the name, took that for every seed's answer, and served 20 of 20 sold-out counts.
When one of the name's addresses had passed to another cluster, that acknowledged 12 deliveries of 12, and a member exited at 4 restarts of 10. And with one host off, a Go client could not dial, nor could a third of the operator's verbs.

**Found by.** An independent review of the operator's tools.

**Cause.** Every defence that asks all the seeds asked one host of each name.

**Fix.** A name with several hosts is resolved into a seed for each, at every use (`seeds.Expand`), by nodes, by the command line and by the Go client. Messages write one as `name:port@host`, and TLS still checks the name.

A name counts as a cluster's if half of its hosts do, and `init` takes it for one node: the first version refused machines that have two addresses, and listen on one.

**Test.** `TestEveryHostOfANameIsASeed` and `TestANameForAllTheNodesStandsForEachOfTheOthers`.

**Cost.** If most of a name's hosts are dead, and nodes advertise other names, the survivor is believed only with the cluster's id. A range's only voter waits for every host, even one on which no node listens. Only one family of a name's addresses is asked: IPv4, unless it has more of IPv6.

**What is left.** A name or a balancer that lists only the hosts that are up hides the others. A founder that finds only itself there is [as if it had no `--join`](lone-backup-without-seeds.md).
