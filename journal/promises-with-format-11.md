# The last check of format 11 found no loss and no wrong answer, and two promises of time broken on starved cores

An independent review, which wrote none of Larch, listed [88 promises](../audit/promises/promises.md), recorded clients under faults, and judged the records.
It read parts of the source to explain failures and to plant bugs. Its verdicts are model-labelled.

| Verdict | Count | Which |
|---|--:|---|
| Held in every case that was recorded | 61 | All the others. Some met their fault only once, such as P47 and P50. |
| Held in part: no case failed, but a part was not staged, or [a known issue](../docs/known-issues.md) breaks it elsewhere | 22 | P6, P8, P9, P12, P13, P21, P23, P29, P31, P38, P39, P43, P45, P48, P49, P59, P66, P67, P69, P72, P79, P80 |
| Broken | 2 | P40, to be whole and serving within 60 s; P42, to answer within about 5 s |
| Not checked | 3 | P86, the slow log; P87, `undo`, `--follow` and `--to`; P88, the client packages |

A failed wait is also booked under its trial's own promise, P53 or P77. Here it counts as P40 alone.

## What the recorder had not judged

It had met rules and regions, but judged nothing that they promise. It read an export key by key, never cut the power under carts, and sent no cart through a recovery.
P76 to P88 are new, and [its README](../audit/promises/README.md) names the files that judge ten of them. The judges of exports, recovered carts and voters each fail doctored records in `go test`.

| Bug that was put in | Caught by |
|---|---|
| An export leaves out its settlements | `half-a-cart` after 4 s, and `half-a-transfer` after 7 |
| Only the first home counts | `led-from-elsewhere`, in the first loss of a region at rest |
| Records do not doubt after a recovery, and keys forget their sales | `larch recover` itself, which failed. So the judge of P81 has failed only on doctored counts. |

## Runs

`2cdbc8b4` is the final product commit, and `f602204b` has the same product code. Folders were in memory. Other work kept the machine's 32 cores at a load of 40 to 400.

| Run | Commit | Seed | Faults | Attempts | Result |
|---|---|--:|--:|--:|---|
| `carts-on-three` | `2cdbc8b4` | 434 | 19 | 420,710 | Passed |
| `carts-on-five` | `2cdbc8b4` | 433 | 19 | 805,641 | Passed |
| `carts-together` | `2cdbc8b4` | 431 | 19 | 588,189 | **Failed** P40: one `TRYAGAIN` in a calm |
| `carts-in-regions`, four times | `2cdbc8b4` | 432 | 0, 6, 1, 1 | Not judged | **Failed** P40, and ended early. A fifth run was only watched. |
| The same, with parts of its deck, and its splits paused in long waits | `2cdbc8b4` | 432; 435 | 9; 10 | 427,497; 692,289 | Passed. Together they met 13 of its 21 faults, which is not a pass of the whole. |
| `changing-rules` | `f602204b`, `2cdbc8b4` | 416 | 0, 0 | Not judged | **Failed** P40 twice, before its first fault |
| The same, with its splits paused in long waits | `2cdbc8b4` | 416 | 12 | 787,417 | **Failed** P40: whole after 89 s once. All else was kept. |
| `planned-stops`, `reboots-beside-dead` | `2cdbc8b4` | 436 | | | Passed |
| Load, `5/5/default` | `f602204b` | 414 | 8 | 760,358, and 1,577,615 tallies | **Failed** P40: caught up in 12 s, but whole after 95. **Failed** P42: 34 answers of 878,992 took over 7 s. |
| Load, `3/3/tiny`, with chosen faults | `f602204b` | 421 | 14 | 1,088,916 | **Failed** P40: whole after 60.06 s once, and not within 90 s at the end |
| The two trials of `make power-loss` | `f602204b` | 411 | 30 cuts | 138,366 cases | Passed |
| 42 other trials | `f602204b` | 415, 422 | | | Passed. In `carts-after-recovery`, 137 of 2,018 carts were lost, and no key sold twice. |
| `larch chaos` in three regions | `f602204b` | 412 | 62 | 103,485 answered | Passed |
| `larch chaos` through an upgrade | `f602204b` | 413 | 69 | 225,265 answered | Passed |
| `carts-without-power` | `9d16ade5` | 1 | 25 cuts | 533,263 | Passed |
| `changing-rules` | `9d16ade5` | 1 | 12 | 673,230 | Failed only for a mistake of its own, below |
| `carts-after-recovery` | `9d16ade5` | 1 | 1 | 2,966 carts | Passed, with 346 lost, once a mistake of its own was mended |

Two more runs of `carts-in-regions` were stopped for want of cores, and not judged: on `9d16ade5` after 7 faults, and on `f602204b` after 17. No wait had failed in them.
About half of the 72 faults, and 18 of the 69 trials, were not run on the final code. No run had TLS under load.

## Whose fault the failures were

| Failure | What we know |
|---|---|
| "It has yet to be led from its home", for over 80 s | **Larch's, and [open](bugs/busy-home-stays-unled.md).** |
| Other waits under rules | The shop cuts its stores every 3 s, and `status --wait` needs a moment at which all cuts are undone. In a watched run, each sample had other pieces. |
| The last wait of `3/3/tiny` | Probably the machine's. The range that it named was under 30 s old. The run had no final reading, so we started its folders again: they were whole within 8 s, `larch verify` passed, and all 19,018 counts that the record had settled were right. |
| The other slow waits, the late answers, and the `TRYAGAIN` | Probably the machine's, at a load of 175 to 400. None was repeated on a quiet one, so that is not proven. |

In `3/3/tiny` one node also set aside two removed replicas and logged that as an error, as [it may](bugs/returning-node-erases-last-copy.md). We did not trace why.

## Wrong guesses

- **That our second splitting caller was why the waits failed.** It made them longer, so its key now goes with the shop's other cuts. But they failed again.
- **That pausing the splits after 10 s of waiting would end them.** They failed again, which showed the real bug. That change loosens the trial, so it is only [a patch](patches/recorder-pauses-splits.patch).
- **That `status` has a problem 2 s after a region is cut off.** The manual gives it 3 s, and an operator who still reaches the region is not told that it is lost. The new check now allows 10 s, and any problem in that case.
- **That a caller may commit whatever its reserve was answered.** 202 such commits stayed refused, as the manual says.
