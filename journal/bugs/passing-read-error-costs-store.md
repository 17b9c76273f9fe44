# A read error of a moment cost a node its whole store

**Found by** an independent review of the core, on real processes. It came with taking a read error for damage.

**How it showed.** Reads of Pebble's files gave `EIO` for 3 s as a node started. It set its sound store aside within 56 ms. With two such nodes of three, nothing was served until 28 s after the errors had passed.

**Cause.** The store was given up as soon as its ranges were served without it, which is at once in a healthy cluster. If they were not, it was read again only every 30 s.

**Fix.** A node tries for 10 s first, and then every 5 s while the cluster needs it. Only time tells an error that passes from one that stays.

**Test.** `TestAReadErrorThatPassesCostsNoStore`.
