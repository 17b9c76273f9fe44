# Each file of carts lists its pages by deadline and by key

**Problem.** A survey and a `STOCK.HOLDS` both read all of a range's open carts, at about 0.4 s of a core for each million. A new leader had to make a survey before it expired anything.
[That made holds late, listings fail, and rolls refuse](bugs/open-carts-slow-leaders-and-listings.md). Checkout must not pay for the cure, and an index that misses a cart gives a wrong answer.

## What was chosen

When a compaction writes a file of the tree of carts, it gives each pair *tags*: the tenth of a second in which it is due, a hash of each key on which it embeds a line, and one more if it is unsettled.
The file lists its pages in order of tag. A search reads the pages with the tags that it wants, and asks the newer files' filters whether each pair is out of date. Runs in memory have no tags, and are read whole: they are a few megabytes at most.

- **It follows from the file's own pairs.** So splits, merges, snapshots, backups and restores carry it without knowing, and it is in no checksum.
- **It needs no format.** The lists lie between the last page and the index, where 377cd68f reads nothing and copies everything. Their directory ends the index, behind timestamps that make that release pass over no page.
  We rolled a cluster with 500,000 carts forward, back and forward again, rebuilt a node of each build from the other's files, and checked listings, expiries and `larch verify` at each step.
- **A file without tags is only slow.** It is read whole, and the survey that meets it has the tree rewritten. A block that fails its checksum counts as no tags.
- **Some work depends on the range too:** the check after a recovery, and a record that a restore has parted from its keys. For those a file has a note of its earliest step and its outermost keys, and is read whole if the note allows any.

With the `invariants` tag, and so in the simulator, every survey and listing is compared with a scan of all the pairs.

## What lost

Only the chosen design was built. The others lost by these counts and arguments.

| Finding what is due | Why not |
|---|---|
| A tree ordered by deadline | Trees split by key, so a split or a merge would rewrite it. Each cart costs a put and a delete more, and each extension two more. It needs a format, and backups and restores must know of it. |
| Buckets of a second that list names | The same, without the deletes. |
| A heap in memory on every replica | Millions of carts take hundreds of megabytes, and a restart needs the whole pass again. |
| The earliest deadline of each page, which was our first choice | Four carts in five end early, and stay in their old file until it is merged. In steady traffic we reckon that a sixth of the oldest run is past its deadline, so nearly every page of twelve would look due. |

| Finding a key's carts | Why not |
|---|---|
| A stored line for every key of every cart | It undoes the saving of carts within one range: each line costs a put and a delete. |
| A filter of keys for each page | A listing would read every filter, which is 22 MB for six million carts. |

## Surveys go on from one another

An index alone was not enough. A survey that begins with the earliest deadline meets all the ended carts again, and making sure of one takes a look-up.
So the driver remembers from which expiry it has yet to look, and lowers that whenever it drops an appointment. A survey reads at most 128,000 pairs in each search, and within a crowd it goes on by name.

A new leader has no such memory. It first looks from five seconds ago to three ahead, and widens that to a minute within half a minute. If many pages are older, they are a *backlog*, which another worker goes through.
That is the pass which remains: in steady traffic it reads much of the oldest run, and finds nothing. Nothing waits for it, and until it finds something it yields to all other work.
A time in the replicated state, up to which everything has been expired, would spare it. That needs a format, and a rule for merges and restores.

The gauge of open carts came from the surveys. Every replica now keeps it as it applies entries, from one count when it first leads. That count reads all the carts, one range at a time, and yields likewise.

**What we got wrong.** We first let a full survey simply stop at a name. In a run without tags, a minute's carts then came in the order of their names, and in a test with a tiny docket some were 22 s late. A full survey now shortens its stretch of time.
And the first survey of a stretch noted what was due later only among the names that it had passed. The others could go to a file meanwhile, and be missed for good.

## Measured

Three four-core nodes on a 32-core AMD EPYC VM that ran nothing else had 6.2 million open carts. The builds took turns.

```sh
larch bench --local --profile larchmont --keys 10000000 --time-scale 20 --rate 20000 --warmup 3s --duration 25s
```

| | Before | After |
|---|---|---|
| CPU a cart, µs | 357, 358, 363 | 364, 357, 361 |
| On a node's disk, GiB | 2.6, 2.5, 2.6 | 2.8, 2.7, 2.7 |

The worst case is carts that all stay open. Tags then took 6.7% of a follower's profile, mostly to decode the records.

The rest had three one-core nodes on a shared machine, with their folders in memory, and carts of three lines. The leader was killed or stopped half a second before a cart was due. A stop's figure includes waiting for its process to end.

| | Before | After |
|---|---|---|
| Six million in one range: listing one hold, ms | 1,842, 3,762, 3,485 | 7, 4, 4 |
| Listing 3,600 holds, ms | `TRYAGAIN` | 118, 128, 121 |
| Seconds past the ttl after a kill, a stop and a kill | 1.81, 1.70, 1.57 | 0.04, 0.25, 0.04 |
| Nine million in 500 ranges: the same, for the last of a cart in each range | Not run | 0.18, 1.47, 0.24 |

We did not measure ten times those sizes, for want of disk. A listing then opens ten times the files, and reads a block or two of each.
