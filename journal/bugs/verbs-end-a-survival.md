# Removing a node or changing the replicas silently ended a survival

**How it showed.** In three ways. Removing a zone's last node left two of three voters in another. Five replicas were allowed by counting a drained node, which was then removed unchecked, so one region had three. In two regions, five replicas took the majority from a home of two nodes. Each verb succeeded, and so did `status --wait`.

**Found by.** Independent reviews of regions and of everyday use, on real processes.

**Cause.** Five checks each had their own idea of survival, and of which nodes count. None knew zones without regions, or a home's majority.

**Fix.** `checkLoss` compares what the nodes allow before a change and after it, and `--survive-less` overrules it. [The design](../survival.md) has the options.

**Test.** `TestAChangeThatWouldEndASurvivalIsRefused`, `TestTheLastNodeOfAZoneOrARegionLeavesOnlyIfThatIsMeant`, and the mutant `drain-ends-a-zones-survival`.
