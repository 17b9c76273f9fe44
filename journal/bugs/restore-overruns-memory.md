# A restore took 90 times its data in memory

**Found by.** An independent review of the operator's tools, on real processes.

**How it showed.** A following backup saw one stock-take of 12 million rows, which were 42 MiB in all. Its restore peaked at 3.8 and 4.3 GiB, where the manual says 1.

**Cause.** The budget counted only a base's files. Every changed pair then went into Go maps, rows twice, at 330 bytes a row.

**Fix.** After every 4 MiB of an image's changes, they are packed into sorted runs like those of a file. Runs of like size are merged, so a row that changes often is kept about once.
The budget counts an image's changes too, at their unpacked size. The same restore peaks at 765 MiB, which includes the spool's 128 MiB and the collector's slack.

**Cost.** Fewer ranges are restored at once after a long history.

**Not covered.** A backup of format 9 still takes a map entry for each changed key of one image, to find where clocks have parted.

**Test.** `TestAPackedOverlayKeepsLittleMoreThanTheLastValues`, and `TestAnImageCarriesARangeToAnotherStore`.
