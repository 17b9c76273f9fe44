# Going to three replicas beside two emptied disks wedged every range

**How it showed.** Five replicas lay as 2 + 1 + 2, and one pair lost its disks. After `config set replicas 3`, each range stayed at four voters, one of them empty. One stopped node then stopped all writes.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** The second empty voter could not leave, since a region would have had the majority. The destination counted it as a good voter, and the move waited for it to catch up.

**Fix.** A broken voter counts as a newcomer. If only its own node can take its place, one voter of the crowded region steps down with it, so that no write depends on one region.

**Test.** `TestRepairNeverWedges`, and the mutant `last-broken-voter-never-leaves`.
