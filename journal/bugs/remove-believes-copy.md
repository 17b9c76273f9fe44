# `larch node remove` believed a copy that the cluster had shut out

**How it showed.** A staging copy ran at a dead node's address. The cluster refused it, and went on serving. Staging had drained one of its nodes, so `larch node remove` found nothing on that node's original, and took it out.
From 5 to 10 of 20 ranges lost their majority, in 3 runs of 3.

**Found by.** An independent attack on [the fix for a stale seed](verbs-believe-first-seed.md). With four nodes, builds from before that fix did the same.

**Cause.** The verbs ask every node on the list for its replicas, and the latest epoch counts. The copy's were the later.

**Fix.** A node counts as absent if no other hears it, and it has followed a directory further than the node that the verb goes by.

**Test.** The cases of `TestVerbsGoByTheMemberThatKnowsMost` in which n2 is a copy, which fail without it. The attack's cases pass on real processes.

**Cost.** A rightful node that nobody hears, and that knows more than the seed, is shown as not answering. `larch recover` asks for itself, and is unchanged.

**Since mended.** Copies that hear each other, or whose directory is no further than the cluster's, count as absent too: no chain of heartbeats joins them to the cluster, and its nodes [dispute their history](copies-come-home.md).
`TestTheVerbsAskNoCopiesThatHearEachOther` has both.
