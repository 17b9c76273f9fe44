# With one replica, a copy that is not believed shuts out its original

**How it shows.** An outdated copy is started with `--moved`, and rightly serves nothing. The original is then refused too, until `larch recover --restored`, which loses nothing there.

**Found by.** An independent review of the fixes.

**Cause.** The copy begins an incarnation when it opens, and its peers record that before it is judged.

**What was weighed.** Three rules were weighed by reading, and none was built.

- A witness could refuse the copy's handshake. But any node that is no witness would record the incarnation, and publish it. The handshake also cannot tell a copy from a volume that was rolled back.
- The others could forget a disproved incarnation. But the fence, the directory's epochs and the addresses all rely on incarnations never going back.
- The copy could ask before it becomes a member. That would mend it, but needs a new exchange outside the peer protocol, and a new wait at the start.

**Fix.** All three rules assumed that the copy must be judged. Now [copies are no longer proved current](../the-operators-word.md): with one replica a copy never becomes a member until `larch recover` has chosen it, so no peer meets its incarnation.
On its original's machine it also advanced and locked the original's mark, so it now has a mark of its own until a recovery is confirmed.

**Tests.** The scenario `only-replica-copy-leaves-original-alone`, `TestAnUnreplicatedCopyLeavesItsOriginalsMarkAlone` and `TestACopyOfAnOnlyReplicaLeavesItsOriginalAloneUntilARecoveryAdmitsTheLoss`.
The mutants are `copy-of-only-replica-joins` and `copy-advances-originals-mark`.
