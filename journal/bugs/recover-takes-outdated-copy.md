# With one replica, `recover --restored` went on from a copy that was known to be outdated

**How it showed.** A node's folder was copied, the node ran on, and the copy was later started in its place. The copy rightly served nothing, but `larch status` advised `larch recover --restored`.
On real processes, 3 of 8 keys then read 100 after a confirmed 40.

**Found by.** An independent review of the fixes.

**Cause.** The disproof reached only the copy's log. And only a copy of an offered folder, started with `--moved`, asked its witnesses at all.

**Fix.** With one replica, every copy asks. It keeps a disproof in its label, since a witness forgets at a restart. `larch status` then advises starting the original, and `larch recover` refuses without `--lose-later-writes`.

Two more mistakes showed on the way. A range could move onto the copy, which the operator is told to stop, so it now refuses new replicas. And a copy whose saved list of nodes lacked itself sent itself the inquiry.

**Tests.** The scenario `recover-refuses-outdated-copy`, and `TestAnOutdatedCopyOfAnOnlyReplicaIsNeitherAdvisedNorRecoveredUnasked`.

**Cost.** Going on from one node's backup needs that flag, even if the later syncs held no client's write. The report has a new optional field, which is set only in format 10.

**What is left.** There is no disproof if all who heard the original have restarted, if a network partition keeps the copy from them, or before format 10. The command then only warns that later writes are lost.
Copies that [take no part](recover-takes-copy-from-before-reboot.md) or [hold no replica](empty-outdated-copy-takes-ranges.md) needed rules of their own.
The copy still [shuts out its original](refused-copy-locks-out-original.md).

**Since then.** That fix has been deleted, with the tests of its refusals, because [copies are no longer proved current](../the-operators-word.md). With one replica every copy waits for a `larch recover` that admits the loss.
