# One node's `--zone` disabled the admin verbs of the whole cluster

**How it showed.** A node restarted with a zone in Latin-1. `status`, `backup`, `token revoke` and `node remove` then failed through every node, even once it was stopped.

**Found by.** An independent review of regions and rules, on real processes.

**Cause.** The name went unchecked into a protobuf string, in the list of nodes.

**Fix.** A node refuses such a flag. A name that is already recorded is sent with replacement characters.

**Test.** `TestAZoneThatIsNotUTF8IsRefused`.
