# A node that fell back to its old machine made a majority with an excused one

**How it showed.** B moved to another machine while A was cut off. `larch recover --excuse` promised no loss, and B and C took writes. C died, B fell back to the machine that had kept its mark, and A and B served without those writes.

**Found by.** [An independent review](../histories-checked.md). A second one showed that it was not impossible to mend, as we had claimed.

**Cause.** The excuse took a move for a reboot. Only a reboot erases the old mark.

**Fix.** The label records the machine, by `/etc/machine-id` and the addresses of its network cards, or where those are hidden, by the id of the boot. While a folder that has changed machines has yet to catch up, `--excuse` names the old machine, says what can be lost, and asks whether it is off.

**What failed.** `/etc/machine-id` alone took all containers for one machine, and so all machines from one image. Taking a label that names no machine for a move refused the excuse after an upgrade with reboots.

**Cost.** In a container, `--excuse` asks after any reboot.

**Tests.** Scenario `fall-back-past-excuse`, and `TestOnlyTheSameMachineIsTakenToHaveRebooted`. It was not run on two real machines.

**Open.** The loss remains if that word is false, if the two machines have the same id and cards, or if the node left its machine under format 9 and kept its address. `known-issue-fall-back-past-excuse` is expected to fail.
