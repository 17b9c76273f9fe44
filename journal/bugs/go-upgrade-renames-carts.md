# Two releases' clients gave one cart two names

**How it showed.** An order that the last release's client had released was sold by the new one, and the old client's repeat of a new one's cart got `ErrConflict`.

**Found by.** An independent review of the fixes.

**Cause.** [Carts' names changed](cart-names-leak-foreign-keys.md), and a cart's answers lie only under its name.

**Fix.** A caller's hold gives the last release's name again. The leak is now stopped where names are shown.

**What failed.** Reading the former name first. That took a round trip, and helped only the new client.

**Cost.** None. The round trip is gone.

**Test.** `TestACallersHoldGivesTheSameNameInEveryRelease`.
