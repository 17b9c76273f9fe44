# `recover` went on though the missing nodes had returned while it prepared

**How it showed.** The survivor stood still as it saved the plan. The other two returned and confirmed a write, and the plan then lost it.

**Found by.** Mending [other bugs](majority-behind-a-cut.md).

**Cause.** The command last looked for those nodes before the survivors prepared, which can take minutes.

**Fix.** It looks again once all have saved the plan. If a missing node answers, it abandons the plan, and thaws the survivors and whoever froze on hearing of it.

**What failed.** If the command had stood still too, its connections repeated their old refusals. Each look now dials anew, and one that took long is repeated.

**Tests.** Scenario `recover-looks-after-deciding`, and `TestEachLookForASilentNodeDialsIt`.

**Cost.** One more survey while the cluster is frozen.

**Open.** Nodes that neither the command nor a running survivor can reach [still serve](../histories-alike.md).
