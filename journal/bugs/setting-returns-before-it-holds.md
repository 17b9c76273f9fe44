# `config set` and `status --wait` succeeded before a setting held

**How it showed.** After `config set replicas 5`, `status --wait` passed in 0.3 s while most ranges had three voters. Writes just after `config set history 1h` had no events.

**Found by.** Independent reviews of placement and of backups.

**Cause.** The change returned once the directory had it, but each node goes by a gossiped copy, and so did `status`.

**Fix.** A node that is asked for a setting catches up with the directory first. `config set` now asks every node that answers, and so does `status --wait` before the look that counts.
A node that the command cannot reach hears by gossip, as before.

**Test.** `TestEveryNodeGoesByASettingOnceItHasBeenChanged`, `TestAClusterIsNotWholeByASettingThatHasBeenReplaced`.

**Cost.** `status --wait` looks twice. `config set` fails, and says that the change was made, while a node answers but is cut off from the directory.
