# Nodes that `larch recover` had given up took a node that had joined since for a stray copy

**How it showed.** n1 and n2 were lost, n3 was recovered, and n4 was added. n1 and n2 came back while n3 was down. n4 asked them for news, and they recorded it as a fork and went on serving their old counts.

**Found by.** An independent attack on the fixes of `larch recover`.

**Cause.** [A majority that has never heard of a node](staging-folder-rewrites-production.md) was taken for proof of two clusters. It is none if that majority has been given up.

**Fix.** There is no proof while the other's directory may be ours, reformed (`Directory.mayBeGivenUp`): it is of a later generation, it has every node that we know at the address where we have it, and
there is a member of our directory from which we have not heard since we started. A cluster of copies has some node at another address. So that it cannot hide that by removing the node, a member now tells the addresses of removed nodes too.

**Test.** `TestNodesThatWereGivenUpBelieveOneThatHasJoinedSince`.

**Cost.** A copy that was recovered [at its original's address](fork-at-own-address.md) can now get in through a node that it has added, but only while the original has been down since the seed started.

**Tried and failed.** Looking only at the addresses that the other has for live nodes lets in two kinds of copy: one whose first node has been removed, and a folder that a node left behind when it moved.
