# In a merge the slower clock leaps, and each side keeps what it has forgotten

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

**Problem.** Holds, ids and marks are dated by their range's clock, which loses whatever time no replica measured. Two neighbours differ by
milliseconds after some transfers, and by hours if one was idle before a power cut. A day's ids cannot be rewritten in one batch.

## The clock

| Option | What happens |
|---|---|
| The faster clock | The other side's holds end early. |
| The slower clock | Holds that were seen expired come back. |
| An offset for each span of keys | Nothing is rewritten, but every write pays, and the list never shrinks. |
| The faster clock, which then stands still until the slower has caught up | One side's holds are late by the whole difference, and carts within it end early. |
| Rewrite the slower side's live holds, by the difference rounded up to the tenth of a second in which holds expire | Right, but a difference of 1 ms rewrites them all, and makes them 99 ms late. |
| **Leap by whole tenths into the faster clock's tenth, and take the earlier of the two** | The same in general. But clocks that share a tenth need no rewriting, and holds are late only by the difference. |

The leader times the merge so that close clocks do share a tenth. Settled ids are never rewritten. A leap with 19,900 live holds took 157 ms on an overloaded
machine, so a merge that needed one was refused beyond 10,000. From format 11 such a range [skips beforehand](skipping-clocks.md).

So a clock can now go back, by less than a tenth of a second. That had two consequences which we saw only later. It could go back past what was forgotten, if it had stood still
for a whole window; both sides then leap one tenth more. And a restore, which takes the highest clock of its changes, could be ahead; it now begins at the start of the tenth.

### Whose holds are delayed

One side must lose the part of a tenth in which the clocks differ, and [those losses added up](bugs/merges-add-up-to-late-holds.md). Only the last of these was built.

| Option | What happens |
|---|---|
| Leap by the exact difference | Every merge rewrites one side's holds and their index, however close the clocks. |
| Make the loss up later | Holds that were granted in between would end early. |
| Spare the side that has holds | It does nothing if both have. |
| The leader times the merge so that the right side loses | The neighbour stays frozen for up to a tenth longer, and a late proposal misses. |
| **Each range records its holds' greatest loss, and the side with less takes the next** | A loss grows only when both sides have about as much. In a model of 1,000 merges in a row, the worst hold was 15.8 s late before, and under 0.5 s after. |

The side that takes the loss leaps one tenth further, so the leader says in the entry which sides can leap quickly. Our first model showed no bug at all, since no time passed between its merges.

## Ids and events

The first design said to take the higher of everything. That is right for the horizon, logical time and the floor, which only refuse. For `Forgotten` it loses the
other side's ids, and for `Trimmed` its events. The lower is wrong too: forgotten records are still stored on some replicas and not on others, so they would come back on some.
The merged range takes the lower and keeps a *sector* with the higher, until the rest has caught up. A look-up pays one test of an empty list.

A mark speaks only of its own range, so the merged marks cover at each tick what both sides' did. An idle range makes no marks, and would hold back a busy neighbour's for
a window, so the leader stretches its last one. A mark that was noted before a merge and logged after it is dropped.

## Backups

A leap is in the history, as one change for each key, all at one logical time. A restore then cut its ranges at the splits that the backup had noticed, and it looked only every 15 s.
So a leap also recorded its span, and the restore cut there. We took mere drift for harmless, wrongly: [every split is now recorded instead](restores.md).
The test of that found a bug: the leap's changes had the old clock, so a restore made those holds late by the whole leap.

## The model

`calendar.TestAlignEndsNoHoldEarlyAndBringsNoneBack` tries every pair of clocks within half a second. `apply.TestTimeAcrossSplitsAndMerges` splits and merges real machines
whose clocks lose time, on two replicas that compact and restart apart, and judges every answer by real time. The rules were worked out on paper first, and the model was run only
after the code. It found no fault in them, and missed both consequences above. It also let a mutant live that kept only the left range's marks. That, and the clock's going back past what is forgotten, have tests of their own.
The model has no carts, and no test delays a mark across a merge.
