# `larch recover` emptied keys without `--empty-lost-keys`

**Found by.** An independent review of the operator's tools.

**How it showed.** A range's only node was started with its disk unmounted. `recover --yes` acted in 11 s, and 3 of 8 counts read
0.

**Cause.** An empty folder that answered in a node's place was taken for the operator's word that the disk was gone. That waived
the flag and the silence.

**Fix.** An empty folder proves nothing. No key is emptied without the flag.

**Test.** `TestKeysAreNotEmptiedUnaskedThoughEveryNodeAnswers`, `TestRecoverARangeThatHasNoReplicaLeft`.
