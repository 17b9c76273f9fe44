# Carts, checked by an independent review

The protocol of carts, its model and the simulator's checker were written together, so they could share a mistake. A review that wrote
none of them recorded real clients on failing nodes, used the interfaces as a checkout would, and staged what it suspected from the code.

**No record showed a unit lost, sold twice or left held.** The serious faults lay around the protocol: in how the Go client names a cart,
and in how the driver shares its memory and time.

## The promises, and how each is judged

| Promise | The judge in `audit/promises/cartcheck.go` |
|---|---|
| A cart holds one version and ends once; repeats get their answers (P16, P17, P53) | Each cart's attempts must fit one order of a model of the manual. |
| No early expiry (P20), pipelines keep order (P28), `TRYAGAIN` never applies (P30) | The same search. An attempt in doubt may apply at any later time. |
| Nothing is sold or transferred in part (P53) | Each key's last count equals the sum of the replies. Each transfer credits a key of its own, which shows whether an abandoned one applied. |
| A key changes within the call (P53) | A key that is read between two equal views of its cart agrees with them. |
| Nothing stays held (P53) | All nodes are killed and restarted. After the longest ttl, and before any cart is touched, nothing is held. |
| Forced changes and shortfalls (P15, P65) | None is refused. Only a forced key is short, and it then has nothing to spare. A lone till knows its every answer. |
| A majority serves (P39, P40) | No `TRYAGAIN` or `UNKNOWN` in a calm, and six carts are sold within 20 s of a kill, a pause or a cut. |

Its test has twenty doctored records, and each must fail by the right check.

## The runs

`make promises FLAGS='--duration 0 --trials carts-on-three,carts-on-five --seed N'` takes under five minutes. Callers use Redis, gRPC and Go,
with one product in every cart. Some hang up, walk away or race a second tab. Each cluster meets sixteen faults while its ranges split:
kills, pauses, cuts, resets, full and emptied disks, and a drain. All ran on four cores of a busy machine.

| Build | Seed | Attempts | Carts | In doubt | `TRYAGAIN` | Verdict |
|---|---|---|---|---|---|---|
| 44044f92 | 1 | 528,831 | 53,991 | 11,991 | 3,256 | 394 reads had forgotten a granted version |
| f7f3d45c | 1 | 590,331 | 60,276 | 12,908 | 2,555 | Kept |
| 4cfcaa89 | 2 | 573,173 | 58,605 | 11,570 | 3,154 | Kept; from here a third of the carts use a hold on their keys |
| 6b1ae577 | 3 | 542,830 | 55,521 | 12,000 | 3,789 | Kept |

The six carts were sold within 0.8 s. A million open carts took at most 300 MiB of a node's 512, and `larch verify` compared them in 20 s.
Tokens, bad input, extreme counts, the command line and the three examples behaved as documented, but for what follows.

## What it found

| Fault | How it showed | Now |
|---|---|---|
| A repeat of `ReserveCart` without the line that the cart was named after made a second cart. | Sold twice in 10 of 30 tries; 950f4fe in none | Mended |
| After `CommitCart` of some lines, a sold cart could be reported as unknown, and then as released. | 11 of 30 | Mended |
| A hold of over 40 bytes that had been sold singly, as 950f4fe sold carts, sold again as a cart. | 30 of 30 | Mended |
| `STOCK.ADD key -1 FORCE` took the last word for the id, so a till's later sales were repeats. | By hand | An error |
| `ReleaseCart` of one line freed them all. `STOCK.RELEASE` of a cart's line said `OK`, and freed nothing. | 30 of 30 | Errors, except for a Go cart's hold of over 40 bytes |
| Carts that waited for one dead range stopped the expiry of every cart that their node led. | After 4,000 releases, a healthy cart of 1 s was held 8 s later | Mended |
| Such carts kept a healthy range marked as leaderless. | 3,970 of 4,000 releases refused | Mended |
| A crowd of expiries shut callers out. | 400,000 at once: 28 of 57 reads of another key refused, for 12 s | None of 422 refused, but the crowd took 49 s; [its pace has been raised since](cart-driver.md) |
| The ttl of a refused first version bound the second. | A cart of 1 s had 81 days left | Mended |
| An ending that overtook a grant's note made `CART.GET` show version 0. | The first run | Mended |
| The endings of large carts overrun `--memory`. | 600 releases of 256 keys of 1 KiB: 851 MiB of 512 | [Mended afterwards](cart-driver.md) |

## What the review got wrong

- Its first judge rejected 668 sound carts. It did not let a cart end between a reserve's grant and its reply, and it took the same lines,
  divided otherwise, for a conflict. The manual allows both.
- It looked for trouble among the faults, which showed one small thing. The double sale needed none: only one program, built against both releases.

## Not checked

`larch recover` with carts, names that outlive the id window, an upgrade under load, and TLS under faults. Tokens were tried by the Redis port only.
The judge bounds a late expiry only at the end of a run, and does not ask whether `INSUFFICIENT` was deserved on a key that carts compete for.
It does not record `STOCK.MGET` or `STOCK.STATUS`.

## Tests that carts and forced changes altered

An independent review read each against 950f4fe. "Doctored" means that it broke the code and ran the package's tests of carts.

| Old test or check | Would a real failure now pass? | Verdict |
|---|---|---|
| `rules`: "a release", "an expiry" | No. They expect the new contract's endings, and gain a conflict and a check of decoding. | Stricter |
| `check`: "a repeat after the hold's end", the model and the ledger | No. A repeated grant must now also find its hold live or sold. A scan is excused a shortfall only on a forced key with nothing to spare. | As strict |
| `bench`: a repeated reserve | **Yes.** `RELEASED` passes for any granted hold, even one that is live or sold; so does `EXPIRED` for a sold one past its ttl. `rules` and `check` are exact. | **Looser.** `RELEASED` was later tied to a release that had been sent. |
| `TestACartIsSoldWholeOrNotAtAll`, `TestACartsSaleBeginsOnlyIf…`, `TestACartsLinesAreExtendedAgain…`, `TestACartIsNotReservedIfALineLapsed…` | No. A line cannot lapse alone, and `TestALapsedCartSellsNothing` holds the rest. | Rightly gone |
| `TestAFailedCartReleasesWhatItMayHold`, `TestACancelledRepeatReleasesNothing` | No. Doctored to release a shared cart at once, the heir fails. | As strict |
| `TestACancelledCartDoesNotWaitOutALongDeadline` | In part. The heir's node answers the second try, so none shows that a cancelled cart ends when its node stays silent. By reading, the client's timeout ends it. | A little looser |
| `TestANamedCartHasAllOfALongDeadline` | **It did.** Doctored to drop the caller's deadline, all passed. | Restored |
| `TestACartThatIsReservedAgain…`, `TestARefusedRepeatOfASoldCart…`, `TestARepeatOfASoldCartFails…`, `TestARepeatThatIsOvertaken…` | **One did.** No heir left a line out of a repeat, and that sold twice. Doctored to release a cart whose repeat was turned away, all passed too. | Mended: `TestAHoldSellsAKeyOnce…`, `TestANamedCartThatIsTurnedAwayIsNotReleased`, `TestSingleHoldsAreNotSoldAgainAsACart` |
| `TestACartIsSoldWholeThoughAnEarlierReserve…`, `TestAFailedRepeatLeaves…` | Hardly. The heir is a race where these were staged, but one record now decides, and the model and the recorder race its endings. | Accepted |
| `TestACartThatFailsAsTheDisksFill…`, `TestACartIsSoldThoughTheDiskHasNoRoom…` | **It did** in package `apply`, doctored to refuse endings on full disks. The simulator was not tried. | Mended: `TestCartsAreSoldAndReleasedOnFullDisks` |
| `TestACartsReleasesAndSalesWaitOutAnOverload` | No. It has three refusals for eight, but fails when either ending is doctored not to insist. | As strict |

The client's tests of timestamps went with the change to time, and were not judged here. Nor were the changes to the tests of `apply`, `chaos` and the demo.
