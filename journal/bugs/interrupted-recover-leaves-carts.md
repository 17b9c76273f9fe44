# An interrupted `larch recover` left stock held for good

**Found by.** An independent review of the operator's tools.

**How it showed.** It got Ctrl-C after the nodes had taken the plan. A second run found nothing to recover, and 7 of 10 units
stayed held by a cart whose record was lost.

**Cause.** Carts were mended only by a process that had itself carried out a plan.

**Fix.** Every run but `--excuse` ends by mending carts, if the cluster has ever been recovered or restored. Mending is safe to
repeat, so no record of the debt is needed. An interrupted run says that it must be repeated.

**Test.** `TestRecoverReleasesStrayLinesAndNamesBrokenCarts`.

**Later.** A run that was killed said nothing, and nor did anything else. Keys then lacked their lost sales, which after an id window no run can find. So a record of the debt is needed after all, to tell of it.
From format 11, a plan that may lose writes leaves one in the directory. Every node lists it as the problem `recovery-unfinished`, until a run has mended the carts.
The test is `TestStatusSaysThatARecoveryIsUnfinishedUntilItsCartsAreMended`.
