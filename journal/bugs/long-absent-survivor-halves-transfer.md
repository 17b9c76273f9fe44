# A recovery from a survivor that had been behind for an id window can leave half a transfer, unlisted

**Open.** An independent review of recovery found it on real processes, with a window of 5 s. By default it takes an absence of a day, and then the loss of the range's other replicas.

**How it shows.** A transfer of 2 leaves 5 and 7, from 5 and 5. `larch recover` says that the keys are at risk, but names no cart, and `larch verify` passes.

**Cause.** The transfer's record, and the other key's note of it, were forgotten after the window. The survivor never had either.

**What was tried.** [The ticks now stand still](old-folder-lets-ticks-run.md) while a range has no majority, which mends a recovery that only comes late.
But here the range kept its majority throughout, so [nothing is left to find](../forks-and-the-mend.md#what-stays).
To stop the ticks for any absent replica would keep all ids for as long as a machine is dead.
`larch recover` calls all those keys at risk, but does not say that its list of carts is incomplete.

An independent review does not accept that nothing can be done. Where the history outlasts the id window, it still names the transfer. And a survivor's heartbeats could tell an absence from an idle range, which would allow a warning. Neither is built.

**Test.** The scenario `known-issue-long-absent-survivor-halves-transfer` is expected to fail.
