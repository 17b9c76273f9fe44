# With five replicas, a rebuilt node got no vote while another was away

**How it showed.** The new disk caught up, and stayed a learner. Each range had four voters, one of them dead, so one more stop refused all writes with three of five nodes up.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** A change of voters beside a dead one was allowed only if it dropped that one.

**Fix.** It is also allowed if it adds a voter or drops a broken one, loses no working one, and both majorities work.

**Test.** `TestRepairNeverWedges`, and the mutant `no-new-voter-beside-a-dead-one`.
