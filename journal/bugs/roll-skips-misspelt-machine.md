# `roll.sh` succeeded on a machine that is not in the cluster

**How it showed.** Given a misspelt host, the script said that it was down, and ended with status 0. The real machine was never rebooted.

**Found by.** An independent review of the operator's tools.

**Cause.** Any name that neither ssh nor `/healthz` reached passed for a dead member.

**Fix.** Every name is looked up in `larch status` before the first machine is touched. A machine is skipped only if its node is down there too.

**Test.** `TestTheRollRebootsNothingIfANameIsMisspelt`.
