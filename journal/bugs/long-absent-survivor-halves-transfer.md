# A recovery from a survivor that had been behind for an id window can leave half a transfer, unlisted

**Open.** An independent review of recovery found it on real processes, with a window of 5 s. By default it takes an absence of a day, and then the loss of the range's other replicas.

**How it shows.** A transfer of 2 leaves 5 and 7, from 5 and 5. `larch recover` says that the keys are at risk, but names no cart, and `larch verify` passes.

**Cause.** The transfer's record, and the other key's note of it, were forgotten after the window. The survivor never had either.

**What was tried.** [The ticks now stand still](old-folder-lets-ticks-run.md) while a range has no majority, which mends a recovery that only comes late.
But here the range kept its majority throughout, so [nothing is left to find](../forks-and-the-mend.md#what-stays).
To stop the ticks for any absent replica would keep all ids for as long as a machine is dead.

**What is mended.** The loss is no longer unsaid. Each replica reports the last tick that its state has had, and any write that it lacks came later. If some range may have forgotten a command of that time,
the plan says of those keys that a cart or a transfer can be left half done and unlisted. The command repeats that at its end. It takes no timer, and does not change what is stored.
It errs towards saying so: also for a range that has had no write for an id window, or none since the window last changed or an earlier recovery, and for any survivor of 377cd68f in a cluster that is older than its window.
Soon after a restore it names most ranges. A second run, after an interrupted one, does not say it again.

A second review found that a split hid it. We had read the tick of the best replica of the range, which was by then only its left piece. It is now that of the replica from which the keys come.

**What stays.** The transfer is still half done, and is not named. Once the window and the history have passed, a transfer of 2 to a key and a plain addition of 2 leave the same bytes on every survivor. An independent review proposed two more things, which we weighed and did not build:

| Idea | Why not |
|---|---|
| Find the transfer in the other key's history | By default the history lasts an hour, and ids a day. So it has never got a sale whose record is forgotten. |
| The same, where the history has been set longer than the id window | A second review showed that the key's history then names the transfer, so the bytes do differ. **That is left to try.** |
| Tell an absent replica from an idle range by its heartbeats | It would only spare idle ranges the warning, at the price of writing down heartbeats. |

**Test.** The scenario `known-issue-long-absent-survivor-halves-transfer` has the plan name the keys, and is expected to fail on their count. `TestAPlanNamesTheKeysWhoseLostSalesMayBeForgotten` has the edges, and `TestASplitDoesNotHideThatKeysComeFromALongAbsentSurvivor` the split.
