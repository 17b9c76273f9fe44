# A range survives the strictest demand of any key that it could hold

## The problem

A review on real processes found twelve ways in which a key survived less than it was promised. Two lost confirmed counts with one region: [a rule took other stores along](bugs/rule-takes-neighbours-along.md), and
[unwritten keys stayed in a confined range](bugs/unwritten-keys-stay-confined.md). The simulator had missed both. Its audit asked the same function as placement did, and its seeds never drew `--survive zone`.

There were two causes. A range had the placement of its first key. And "survives" had six versions, in placement, three verbs and status, which differed on zones and on which nodes count.

## What a span must survive

| Option | Verdict |
|---|---|
| Only let the split go before the move | Mends the first loss. It leaves the second, since no split is asked for where no key exists. We kept it, to spare a copy. |
| Refuse a write that its range would not protect | Every new store's first write would wait for a split and a move, and the write path would need the rules. Not built. |
| Let `store/*/` confine all of `store/` | It needs no gaps, but `store/index` matches no rule, and would die with the region. An operator can ask for just that, with a rule for `store/`. Not built. |
| **Confine a range only if every possible key is confined** | Chosen. It needs no look at the data, so it holds for ended carts and for keys that are yet to come. |

Between `store/1/` and `store/2/` lie keys such as `store/15`, which a star does not match. So each confined group needs an empty range after it.
On five processes that shared four busy cores, in one run:

| | 377cd68f | Now |
|---|--:|--:|
| User ranges for 200 confined stores | 201 | 401 |
| `status --wait` after their first keys | 2.5 s | 6.5 s, for 200 more |

We then rolled that cluster from 377cd68f. Each leader cut its gaps off as it was upgraded, and no store was seen outside its region after any step.
Without the wait for the cut, each store would have been spread over the regions and then brought back.

A rule can also make an exception with a star, as `store/*/log/` inside a confined `store/`. Then the keys that end before their slash, such as `store/index`, cannot be parted from the exceptions, and stay spread.

## Whether voters survive it

`directory.Demand` is what the nodes allow, and `Check` judges voters by it. A repair keeps only its binding part: regions, and the zones of a confined range.

- **Zones do not bind a repair.** A dead zone's replicas are still rebuilt in another. Status now says so, and the wait waits for their return.
- **A verb compares the demands before and after.** It counts all nodes, then those that are to stay, and then those that are up. Any one count alone lets a case through, such as a drained node that is still counted.
- **A second review found five holes in the judge.** It [admitted a node without a region](bugs/repair-votes-without-region.md), [did not ask for a second region](bugs/wait-passes-with-one-region.md),
  [was given part of the fleet](bugs/client-judges-part-of-fleet.md), which made two, and [had one flag for zones](bugs/zone-survival-was-one-flag.md).
- **Overruling needed a record.** Placement keeps a draining node that a region needs, so `--survive-less` alone would never have finished. Removing the node at once would have left every range short of a live copy.
  The node is now marked as dispensable, from format 12.
- **Status asks each leader afresh.** The rebalancer's report of a round would have listed every range that had just changed its leader, in every cluster with zones.

## Repair

`TestRepairNeverWedges` gives each node of 13 small fleets each of five parts, with three replicas and with five: over 300,000 states.
From each with a working majority, the range must come to rest with no broken member, and with no spare node that could vote.

One state has no step that keeps every working voter: two of four voters in one region, and the fourth emptied, with no other node in its region. Dropping the empty one gives a region the majority, and its node can have
a new replica only once the old is out. We let one of the pair step down with it. For that time the range has two copies in two regions, as any range of three has while it is rebuilt.

Our first `widen` let any range that fell short of its demand grow on to any nodes. In one of 600 random trials, a range that was leaving its region while it grew to five took two nodes of one other region, since the third
had only just come back. It was no worse off, but those copies bought nothing. A range with three voters now grows only to where it belongs.
It also replaced any dead voter that was draining. Another trial showed that a zone's brief outage during an ordinary drain then gave a second zone the majority. That now takes `--survive-less`.

## Not done

In two regions, copysets are spread over regions before zones. If one region has all its nodes in one zone, that zone can have a majority that another choice would have avoided. The demand then leaves zones out, unless a home keeps that region to a minority, and status has a warning.
`TestCopysetsInTwoRegionsGiveNoZoneAMajorityIfOthersWouldNot` shows it. The cure is a limit for each region in place of the draft's one `perRegion`. We did not try it: every node works out the copysets for itself,
so nodes of two builds would disagree on them, and the change must wait for the active format.

A model ran eight random verbs on each of 5,000 fleets. No copyset fell short of its range's demand. But a few dozen accepted verbs ended a zone's survival that the copysets had given by chance, as was so in each case that we read.
