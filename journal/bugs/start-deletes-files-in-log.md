# A start deleted an operator's files in the log's folder

**How it showed.** `larch.log` or `0000000001.log.bak` in `log/` was gone after a start, without a word.

**Found by.** An independent review of damaged disks.

**Cause.** Every name that was no number was taken for a half-made spare. Any number, such as `20270109.log`, was taken for a segment, and the log then counted as damaged.

**Fix.** Only the spare's own name is deleted, and only a name that the log would itself give is a segment. It costs nothing.

**Test.** `TestAStartLeavesOtherPeoplesFilesInTheLogsFolder`.
