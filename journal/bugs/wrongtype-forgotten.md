# A delivery that was refused for the wrong type, or for overflow, applied when a late copy came

**How it showed.** An independent review had a `STOCK.ADD` refused with `WRONGTYPE`, deleted the plain value, booked the delivery under a new id, and sent the first again. It counted twice.

**Cause.** `rules.WriteStock` gave those two refusals before it made the id's outcome, so they left no dedup record.

**Fix.** They are now cases of `first`, which records whatever an `ADD`, `SET`, `DEL` or `RESERVE` is told. An `EXTEND`, `COMMIT` or `RELEASE` has no id of its own, so
its `WRONGTYPE` records nothing, like `NOHOLD`. The comment on `client.ErrRefused` promised the same answer for those too, and now says which are remembered.

**Test.** Two of `TestStories`, which failed without the fix. One replaces the story that an overflow records nothing. The checker used to allow either behaviour, and now
requires the first answer, with three more doctored histories. The model test, the audit's `contract` and its `shelves` require it too. The simulator's customers now send new
commands to a key that holds a plain value, and repeat them; the mutant is `wrongtype-forgotten`.

**Cost.** A dedup record for each such refusal. A caller that mends the cause must use a new id. An older log would replay differently, so the disk format is raised.

**Tried and failed.** Nothing.

**Found by.** An independent review.
