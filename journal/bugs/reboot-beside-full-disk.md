# A reboot beside a disk that was full to the last byte stopped every range

**How it showed.** Another program kept one disk of three full, and the cluster served on. Then a second machine rebooted. No range took a write for as long as that disk stayed full, with all three nodes live.

**Found by.** An independent review of the core.

**Cause.** A rebooted node needs every other member's answer, and a member answers only once it has saved the asker's new incarnation in its label. That took a new file.

**Fix.** The folder keeps a file, `spare`, of twice the label's size. When there is no room for a new file, the label is written over the spare, and the two change places.

**Test.** `TestALabelIsSavedOnADiskWithoutAFreeByte`, which also cuts the power at each step.

**Cost.** One small file. Nothing changes on a disk that has room.

**What is left.** The answer also needs a record in the log. A node whose last segment is used up, or whose file system copies on write, [still cannot give it](reboot-beside-unwritable-disk.md).

**Tried and failed.** Nothing.
