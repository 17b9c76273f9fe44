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
An undo keeps every changed key in memory, and sends one command for each. A stock-take between its last read of the feed and its addition is still
changed by it. A key that the import created is left at zero, since a delete could erase a delivery that has just come.
