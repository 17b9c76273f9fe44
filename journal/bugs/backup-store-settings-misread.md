# A backup misread a credential_process, Amazon's endpoints and a remote folder

**Found by** independent reviews of outside contracts, and of the manual as a shop follows it.

| What happened | Cause | Now | Test |
|---|---|---|---|
| A `credential_process` without arguments, or with quotes, made no backup. | The library splits the line at spaces, and wants two words. | Larch reads that setting itself, and splits it as a shell does. | `TestACredentialProcessIsRunAsAmazonsToolsRunIt` |
| Keys that do not expire were fetched for every request: 35 runs and 18 s for 31 ranges. | The library takes a missing time for one long past. | They are fetched once. | The same |
| A regional endpoint of Amazon's, without `AWS_REGION`, led to the dual-stack host of `us-east-1`. | The library derives the host from the region, which we had made up. | The region comes from the endpoint, and a named host keeps its kind. | `TestTheBucketIsNamedWhereItsServerWantsIt` |
| A repeated delete failed a pruning where the server answers 404, as Google is documented to. | Only success was expected. | A missing object counts as deleted. | `TestADeleteSucceedsWhereTheServerRefusesAMissingObject` |
| `larch backup ann@nas:/backups` succeeded, into a local folder. | It was a valid path. | It is refused. | `TestAnotherMachinesFolderIsNotTakenForALocalOne` |

Amazon's own SDK would read all of a profile rightly, but it is a dozen modules for one setting, and by default asks a machine's metadata service.

**Not mended.** For a region that is newer than the library's table, the library still goes to the host of `us-east-1`. Only stand-ins were tried, and neither Amazon nor Google.
