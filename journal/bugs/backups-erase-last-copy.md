# Folders from backups of different times erased the last copies

**How it showed.** Ranges had moved between two backups. Started together, the folders that had every key erased them within 5 s, on the word of a later folder's directory. All 8 counts were lost.

**Found by.** An independent review of the operator's tools.

**Cause, fix and tests.** Those of [the returning node](returning-node-erases-last-copy.md).
