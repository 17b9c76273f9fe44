# An import refused an export with --held, and failed for a split that it did not need

**Found by** an independent review of the operator's tools.

| What happened | Cause | Now | Test |
|---|---|---|---|
| An export with `--held` was refused for a key such as `Key` or `2027-01-09T00:00:00`. | An import excuses those in an export, and knew only the header of two columns. | It knows both. | `FuzzExportedKey` now reads both kinds. |
| A large import of new keys set no row if its machine could not reach one healthy node. | Splitting ahead needs each leader, and its failure ended the run. | The run says so and goes on, unless `--ranges` asked for the splits. It first waits 15 s for them. | `TestAnImportGoesOnWithoutTheSplitsThatNobodyAskedFor` |
