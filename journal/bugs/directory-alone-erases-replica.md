# `larch recover --range 1` can have a replica erased that a later run would go on from

**How it showed.** A replica is removed while its node is down, and the directory loses its majority before any survivor has applied that. The removal is only in the log that is kept.
The operator recovers the directory alone. That commits the removal, and the node erases what may be the range's last replica. A run without `--range` is safe.

**Found by.** Reading, while [the order of the remedies](directory-first-erases-kept-keys.md) was mended. It was staged with fake nodes, and not on real ones.

**Cause.** The plan sees only what has been applied. It takes the replica for a member, and so does not refuse.

**Fix.** None yet. Nodes would have to report the descriptors in the rest of the directory's log.

**Test.** `TestTheDirectoryAloneErasesNothingByARemovalThatIsOnlyInItsLog`, which is expected to fail.

**Tried and failed.** Refusing the directory whenever any reform or carving is left out. That passes the test. But an operator who needs the directory now, and can wait for another range's nodes,
must then give up that range's latest writes. And one remedy that keeps failing then holds up the directory, with no way round.

**Closed** by [keeping two histories apart](../two-histories.md). There is no `--range`. One plan covers all keys and the directory,
and is applied before any replica opens.
