# The packages believed a lone node of another cluster

**Found by** the packages' own design, which [accepted it](../client-packages.md#the-cluster-and-its-id-window).

**How it showed.** If only a stranger answered at the start, a client without `cluster_id` read and wrote that cluster.

**Cause.** The Go client believes a cluster only if most addresses are its own, and a survivor can list the dead. Nodes do not know each other's Redis ports, so the packages asked for less.

**Fix.** They have the Go client's rule. `INFO nodes` lists each node's host, with the port that is as far from its main port as the answering node's Redis port is. That is right where all nodes have
the same ports, and for `larch dev`. To store the true ports would have changed the directory's records.

**Cost.** Where the list is wrong or missing, as behind a proxy or on nodes of 377cd68f, a client cannot start while half of its addresses are down, unless it has `cluster_id`. The error says so.

**Tests.** `TestALoneStrangerIsNotBelieved` and `TestAClientBeginsBesideDeadAndFrozenAddresses`.
