# A node that returned after `larch recover` brought back the tokens of the directory that had been given up

**How it showed.** The survivor had missed a change to a token. When a lost node returned, a token that had been revoked since the `recover` worked again, or a new one stopped working. A revocation through that node succeeded, and wrote nothing.

**Found by.** An independent attack on the fix for [a survivor that had been removed](recovered-survivor-was-removed.md).

**Cause.** That fix gave the later generation the last word only on nodes and copysets. Tokens still went by their epochs, and one that the new directory lacked was never dropped.

**Fix.** A cache that enters a later generation drops every token of an earlier one, and takes none again, from a replica or a welcome. The same goes for the records of forks.

**Test.** `TestTokensThatWereGivenUpDoNotComeBack`.

**Cost.** A revocation that the survivor missed is now lost on every node alike, so read `token list` after `recover`. A node that is pulling the new generation may for a moment refuse a token that has changed since the reform.

**Tried and failed.** Nothing.
