# An undo adds the opposite of an import's events, by force

**Problem.** Undoing a bad import with an export from a minute earlier left 3,064 counts wrong, since it also undid the sales. A restore would lose them too.

**Whether the history is complete.** The design searched it for the import's id. But a search cannot tell an import that changed few keys from one whose first events have been trimmed.
So an import now starts a cursor before its first row, and keeps it in its record. Reading on from there gives every event, or `TRIMMED`.

**A key that has sold units which never existed.** It had 10, the import said 100, and 15 were sold.

| Option | Verdict |
|---|---|
| Skip it, as the design said | It goes on offering 85 units that are not there. The design is older than shortfalls. |
| **Force the addition, and name the key** | Chosen. It has a shortfall of 5, which is the truth. |

**What we got wrong.**

- We took an event's `on_hand_delta` for the change of the count. A key that is short by 3 and set to 100 has changed by 103. Events now carry the shortfall's delta too.
- A later import that confirms a count makes no event, and reversing that key would spoil a good stock-take. Events for unchanged rows would let each nightly feed flood the history.
  So if a later import has fewer events than rows, the keys within its bounds are skipped and named.

Undoing 500,000 rows took 17 s in one run, on four busy cores with three nodes, and an export then equalled the earlier file.
An undo keeps every changed key in memory, and sends one command for each. A key that the import created is left at zero, since a delete could erase a delivery that has just come.

## A stock-take while the undo runs

At first, one that came between the undo's last read of the feed and its addition was changed by it, and the manual only warned of that. It is a wrong count.

| Option | Verdict |
|---|---|
| Read the feed afterwards, and add back | The count is wrong meanwhile, and the second addition has the same race. |
| Add only if the key has had no event since | A busy key would never be undone, since the feed lags by a second. |
| Mark in the row which import set it | Every imported row pays for ever, and each nightly file rewrites the marks. |
| **Add unless the key's history has a stock-take, import or delete after the undo's cursor** | Chosen. Only an undo pays for the look-up. |

A row that an import confirms has no event, so a range also keeps the time of its last load that confirmed any, and refuses if that is later. The undo then reads on, and judges the key again.

We first meant to remember the refusal under the id, like every other. Each attempt would then need a new id, and two undos at once could both apply. But this condition never turns from false to true,
so a delayed copy is refused without any record, and one id serves all attempts.

On the way we found that the undo listed the other imports only before it asked the operator. One that confirmed a count while the question was open went unnoticed. It now lists them after each read of the feed.

The look-up is not free. Undoing 200,000 rows took three nodes 41 s of CPU where it had taken 9, and 16 s where it had taken 9, in one run each on a busy machine. We did not profile that.
