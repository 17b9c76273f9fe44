# An independent review before the release

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

It covered saves that outlast a term, a starved run's wrong tallies, and backups and the feed across merges. It found one bug, in none of the places that it suspected.

## A token could read events outside its prefix

The Redis port judged a `FEED.READ` once, by the key at which its cursor stood. But a read with `WAIT` goes on to the next sweep, which begins at the start of the cursor's span.
A cursor has a checksum and no signature. So a token for `s2/`, with a cursor that stood at `s2/` and began before it, was given the events of `s1/`.
gRPC judges each poll, and was safe. No release had the feed.

The port now judges the span's start. Judging each poll would also do, but would need the connection's grant on another goroutine.
`TestAWaitForEventsStaysWithinItsTokensPrefix` failed first.

## The seven wrong tallies

[That run](promises-across-merges.md#the-run-that-failed) had no record of the wire, so we put a proxy between go-redis and the nodes.

| Trial | go-redis | Result |
|---|---|---|
| One node is paused until the library hangs up, after 5 s | defaults | 1,000 `INCR`s were asked for, 2,000 sent, and the count was 2,000 |
| | `MaxRetries: -1` | 1,000, 1,000 and 1,000 |
| All three are paused at random for a minute, for up to 5.7 s at a time | defaults | Of 2,400 keys, 148 were sent again, none within 5 s. By the recorder's rule 93 tallies were too high, all among those, and none too low. |
| | `MaxRetries: -1` | None of 2,400 was wrong. |

The second trial sent 628,000 increments, and no key's count exceeded its copies on the wire less their `TRYAGAIN`s. The first is `TestAnIncrementCountsTwiceOnlyIfALibrarySentItTwice`.

So resends explain that run's symptom, and we could not make Larch apply one copy twice. What broke there was P42, the deadline. P25 and P29 held as written, since no
retry or refusal of Larch's caused a copy. The caller still sees a count doubled, as it would with Redis. The manual promised answers within 0.83 s without saying that a node must be running for that.

## Saves across terms

We read the change beside splits, merges, snapshots, changes of members, restarts, segments and upgrades, and found nothing. A save is tied to the follower's own committed log,
and every other change of state first drains the held entries.

`TestSavesAreInstalledRightlyAcrossTerms` changes leaders within 60 ms of a split, merge, change of members, kill, partition or stall. In 40 seeds it had 1,968 elections and 3,156 installs,
each compared with its entries. About 970 came after their term had ended, and 460 spanned two terms. Only three of the late ones met a joint configuration, and it has no upgrades.

A follower that disputes a late save tells the old leader, which ignores it. The difference then waits for the next save that it takes, or the next checksum. We only read that.

## Restores and the feed across merges

Nothing was wrong with merges, but much had no test.

| Gap | Now |
|---|---|
| Three of the seven broken variants of the feed's model had no mutant. | `merge-keeps-left-logical-time`, `merge-keeps-left-trimmed-time` and `feed-goes-by-unapplied-time`. Only leaders answer sweeps, so the last trusts the node's time where the model's trusts the leader's. |
| No test was aimed at a restore's cutting of its ranges where a clock has leapt. | `TestEveryKeyIsRestoredAsItWasAcrossMerges` restores real archives of merging ranges to 120 times. It caught two mutants that hid leaps from a restore. |
| The simulator restored single ranges, from images that already had all their keys. | It also restores its images of merged ranges from the history alone, and checks at every logical time that no cart is cut in half. Each check caught a bug that we put in, once earlier checks were off. |

The simulator's new checks need a whole history, which 88 of 150 seeds had. It still starts no cluster from a restore, and compares rows only at the times of its images.

[The halves of a very recent split](restores.md) could share a clock in a restore, which could cost a hold up to about 15 s. A split now leaves a marker in the history,
and a leap needs none.

## Wrong guesses

- A replica can now be elected and deposed before its apply worker notices, and so execute held entries after a batch's look-ups. Those give way to memtables and to later saves.
- We thought that a lagging follower's image could lack a write from just before a backup. The leader first confirms an index that the image must reach.
- Our first trial showed no resend, and the library's first use was not a pipeline. Once a pipeline had opened its connection before the pause, the resend came.
