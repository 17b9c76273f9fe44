# In a partition, the packages kept returning to a node that could not serve their keys

**Found by** an independent review of the clients, on real processes. It came with the return to a home.

**How it showed.** Five nodes were parted two from three. Of 24 tills' sales, 9 to 12 failed in 40 s.

**Cause.** A client asked its home about one fixed key, whose range had its majority on that side.

**Fix.** It asks about the keys of the command that the home last failed.

**Test.** `TestAClientReturnsToItsNode`.
