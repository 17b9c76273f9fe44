# A misspelt setting is an error only where it would change what the verb does

**Problem.** `LARCH_ADR=…` was ignored in silence, so a verb went to the default address, which may be another cluster.

| Option | Why not, or why |
|---|---|
| Refuse every unknown `LARCH_` variable | Kubernetes sets `LARCH_SERVICE_HOST` and `LARCH_PORT` for a service of that name, and scripts have variables of their own. |
| Only warn | The write has gone to the wrong cluster by the time anybody reads that. |
| **Refuse a near miss of a setting that this verb lacks, and warn of the rest** | Chosen. Kubernetes's variables and other verbs' settings get no remark. |

A near miss differs by up to two letters, and by less than half of the name. Without the second test `LARCH_BIN` would be a misspelling of `LARCH_DIR`.
