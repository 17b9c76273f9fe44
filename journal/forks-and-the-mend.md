# A survivor's tail is doubted, and the cluster mends by itself

## The problem

[The last design](carts-in-doubt.md) assumed that a recovery only sets a range back. An independent review on real processes showed two ways in which that is false, and six in which the mend could be overtaken.
Under plain load, one recovery of two sold six carts twice, while nothing was listed and `larch verify` passed.

1. **A log can fork.** Its uncommitted *tail* may be acknowledged writes, so it must be applied. But it may be [commands that the lost majority replaced](bugs/forked-survivor-sells-twice.md),
   or [a tick that a woken leader made long afterwards](bugs/woken-survivor-dates-gap-late.md).
2. **The mend [belonged to a command](bugs/interrupted-mend-loses-sales.md)** that could be killed.

The exhaustive model now recovers from a tail of one more order: the majority's own, a release or a commit, dated before, at or long after the majority's. The mend is interrupted after each key.
If the tail is trusted, 40,470 of 98,952 runs go wrong. With the rule below none does, in format 11 or 12. The simulator makes such recoveries under load, with splits, second recoveries and the mend's leader killed.

## The tail

1. The gap and the floor come from the last entry that is known to be committed. A note in the tail proves its step committed, since a driver acts on nothing else, so that counts too.
2. Each record that the tail touched gets its doubt as the range is founded, even if it has ended. The doubt names the tail's sales as the record's own.
3. Its check puts the last of those sales to the keys. One that lists it has made it. One that still holds the units, and has taken no later write, makes it now. Any other says `Lost`.
4. A lost record disowns the sales that it decided after its gap, and the mend's late copies carry its present doubt.

The members of a new range must make the same first state, but may know different commit indexes. So the reports carry those, and the plan the highest.
Both are appended where the last release reads no further. If any member runs that release, the plan has none, and the tail is trusted as before.

| Option | Why not |
|---|---|
| Drop the tail | It loses acknowledged writes that the survivor has. |
| End every cart that sold in the tail | It is simpler, and format 11 does it, since its writes cannot say more. But a follower always has a tail, and those carts have lost nothing. |
| Know a sale by its version, so that two times are one sale | Format 10 did that, and a name can be reused. Ending the cart needs no inference. |
| Found each range at risk on one member, so that no index need travel | `--restored` would then copy every range anew. |
| Refuse all carts until the mend has compared everything | It needs no doubt at all, but stops checkout for as long as the mend takes, and for ever if one range stays away. |

## The mend

The plan already left a record in the directory. Whoever leads the directory now audits and mends while that stands, and then clears it. It needs no new format.

- **Nothing is forgotten meanwhile, because no tick is added.** A count that stands still was already a supported state, and a new generation voids the old pegs.
  The count also stands still while the directory's leader sees a range without its majority, since the operator may take longer than the id window.
- **Leaders refuse what would be wrong.** That replaces a guess from the history about stock-takes, which now matters only beside nodes of the last release.
- **It waits for the records that are at work**, or a sale that a driver still owes could land after a stock-take.
- **It begins again under a new leader.** Saving its place would save seconds.

| Option | Why not |
|---|---|
| Each range holds its ids until an entry tells it otherwise | It needs a format, and an entry in every range. |
| Each leader mends its own range | A lost sale shows only from the other side, so all must know the earliest gap, and agree on the end. |
| A key lists any number of sales during the mend, so that part sales need not wait | It needs a format, and each sale rewrites the list. |
| Refuse stock-takes only in the ranges at risk | A range knows of its gap for a day, but not which recovery is unfinished. One rule is easier to tell an operator. |

**Cost.** With 200,000 open carts of two lines on one survivor with two cores, the mend took 6.3 s, and stock-takes and part sales were refused for that long. We first mended 16 ranges at a time.
That took 8.7 s and overloaded the node, so it is four. One node does the asking, so the time grows with the number of open carts. Ordinary commands pay one atomic load.

## What we got wrong

- We first had format 11 drop the sale of a cart that it must end. That left carts half sold whose tail was no fork. They now still owe it.
- In format 11 we left an embedded cart for the mend to end. Its keys then took its own sale for lost as they adopted its lines, and kept the units. The simulator found it in 16 seeds of 400.
- We first called a stray line's cart lost only if its record's range had no gap. The line's own time is exact: if the range had everything up to then, it has forgotten the record.
- Dating the gap earlier made a stock-take in the tail look like one since the recovery. A second gap now marks the tail's end.
- An independent review of this design found [three more](bugs/tail-misleads-the-mend.md).

## What stays

Each has two histories that leave the survivors alike.

- **A skipped version.** A caller holds version 1 and sells under 3. Either it skipped 2, or 2 was granted and is lost from record and keys alike.
- **A change that was under way.** A record asks a key that has no line. Either the write never came, or the cart was granted and released, and the key has forgotten the line.
- **A survivor that had been behind for an id window** while its range served. A key has no trace of a cart, and the record is gone. Either there was none, or it was sold and forgotten.
