# An upgrade left a node that neither build would start

**How it showed.** In seeds 85003125 and 85004490 of `1b15e70e`, the old build exited because the cluster had been upgraded. The new build then refused the folder as two formats old.

**Cause.** The old build was told that its folder had been superseded. It set the data aside, and labelled the empty folder with its oldest format. Only then did it find that
it could not join, so it never raised the label. The folder still named its cluster, so the new build did not take it for a blank one.

**Fix.** A build [reads every earlier format](../reading-every-format.md). With that one change, both seeds pass on `1b15e70e`.

**Test.** The scenario `upgrade-old-build-sets-aside`.
