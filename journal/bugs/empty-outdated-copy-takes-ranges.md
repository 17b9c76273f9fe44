# With one replica, an outdated copy that held no replica took ranges

**How it showed.** n3 was copied while it held no replica, and then gained ranges. The copy logged that it was outdated, but `larch status` did not say so, and two ranges moved onto it.
Each folder then had the only replica of some keys. After `--empty-lost-keys`, 2 of 8 keys read 0 for a confirmed 40.

**Found by.** An independent review, on real processes.

**Cause.** A copy settled once none of its replicas was behind, which is true of none. That erased the disproof.

**Fix.** With one replica, a disproved copy does not settle.

**Test.** The scenario `empty-outdated-copy-takes-no-range`.

**Cost.** If the original held no replica either, the copy still stays outdated, until its folder is emptied.

**What is left.** By reading, an empty copy still settles if the directory records it before any witness has disproved it, as when the only witness is cut off.
To wait for every witness would keep a sound node from taking ranges while any node is down.

**Since then.** That fix has been deleted, with the tests of its refusals, because [copies are no longer proved current](../the-operators-word.md). With one replica every copy waits for a `larch recover` that admits the loss.
