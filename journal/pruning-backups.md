# A backup is pruned without a lock

**Problem.** Nothing was ever deleted from an archive, and the manual told operators to begin a new prefix each week. New bases use old files, so a bucket's own rules of expiry would spoil them.
A pruning must not delete a file that a running backup has just chosen to reuse, or the base that a restore is reading. The store offers only put, get, list and delete.

| Option | Verdict |
|---|---|
| A lock that expires | A pruner that is paused past its lock wakes, and deletes a file of the newest base. Nobody would know until the restore. |
| Spare the files that are younger than some age | An old file that no base names can be reused at any moment. |
| **Never reuse a name, reuse only what one base protects, and pin before relying on a base** | Chosen. `archive/prune.go` has the four rules. |

A file's name was its hash, and now also says when it was sent. So what a pruner has condemned stays garbage, however long it is paused.
A backup whose parent was pruned meanwhile begins again. The cost is that a base no longer reuses files that only older bases name.

**What we got wrong.**

- We first had a backup write its manifest, check its parent, and withdraw the manifest if need be. A second pruning could meanwhile keep that one and delete the rest. So the check comes after a pin, and before the manifest.
- One listing of the pins and one of the bases can miss a backup that passes from the one to the other, when two prunings run at once. They are now repeated until they agree. That is argued, and not proved.
- `--keep 6m` would have been six minutes. Less than an hour is refused.

**Test.** Four operators back up, restore and prune at once, and are paused for up to two hours at random calls. It fails within ten seeds without the check of the parent, without the pins, or if any file may be reused.

A restore's pin counts for a day. One that takes longer, or whose keys cannot write, can lose its base, and then fails with nothing restored.
