# With one replica, damage to one range cost all of its node's ranges

**How it showed.** One file was lost. The node served nothing, and the only remedy on offer emptied its sound ranges too.

**Found by.** An independent review of the fixes.

**Cause.** Damage to a range's only voter condemned the whole store, since nothing could rebuild that replica.

**Fix.** It stops only that replica, as any other. `larch recover --empty-lost-keys` can then empty just its keys.

**Test.** Scenario `damaged-only-replica`.
