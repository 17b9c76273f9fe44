# The audit's reboot left the node its mark

**How it showed.** With seed 660771, the scenario `disks` had 476 answers from ranges that it expected to wait. Each was right: the node's disk was intact, and it could prove so.

**Found by.** The audit.

**Cause.** `larch dev` had come to [name a folder for marks](dev-copy-stops-both.md) before the audit's own. The audit changed the first, and the node goes by the last.

**Fix.** It changes both.

**Test.** That scenario, which fails without a real reboot.

**Cost.** None. **Tried and failed.** Nothing.
