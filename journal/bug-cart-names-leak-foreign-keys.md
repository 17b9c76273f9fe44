# A Go cart's name showed another store's key

**How it showed.** A token read foreign keys in its own key's holds and events.

**Found by.** An independent review of the clients.

**Cause.** A cart was [named after one of its keys](naming-carts.md).

**Fix.** A name has what the keys have in common, and a digest.

**Cost.** A record is less often in the range of a line, and a store's records lie closer together. The digest can still confirm a guess of a whole key. A repeat of an older client's cart of several keys is `ErrConflict`; it can be ended as before.

**Test.** `TestACartsNameShowsOnlyWhatItsKeysHaveInCommon`.
