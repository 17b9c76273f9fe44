# `roll.sh` probed a node by the name that only ssh knows

**How it showed.** With TLS and `NODE=HOST`, the roll waited out its patience for a node that was ready.

**Found by.** An independent review of operations.

**Cause.** The probe used ssh's name, which the certificate lacks, and hid curl's reason.

**Fix.** It probes the host that `larch status` gives for the node, and a failure says why.

**Test.** `TestTheRollProbesANodeByItsAdvertisedHost`.

**Cost.** None.
