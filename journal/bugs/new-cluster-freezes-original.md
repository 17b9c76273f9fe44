# `larch recover --new-cluster` froze the original cluster

**Found by.** An independent review of the operator's tools.

**How it showed.** Staging copies kept their originals' `--advertise`. The command named only the copies, and all of production
froze.

**Cause.** Orders went to the address that a report advertised. They named only a cluster and a node, which a copy shares with its
original.

**Fix.** Orders go to where the report came from, and carry a number that the reporting process drew. Any other process refuses
them. `--new-cluster` refuses copies that advertise another process's address.

**Test.** `TestAnOrderBindsOnlyTheProcessThatReported`.

**Cost.** A node that restarts between its report and an order fails that run, which must be repeated.
