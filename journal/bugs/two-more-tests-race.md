# Two more tests raced their own set-up or ending

**How it showed.** On busy cores, `TestAnOutageExcusesNoHoldAtTheAudit` failed in one run of the suite, and `TestASharedConnectionThatKeepsItsSocketFullIsNeverLate` in two. Alone on starved cores, each failed in about one run of 300.

**Found by.** Our own repeated runs of the suite.

**Cause.** Both tests were wrong. The first made a hold of 110 ms, and then had its fake keep that for an hour. After a stall the hold had ended by then, so nothing was late.
The second ends with calls still out. A closed connection keeps its memory until they are answered, but the check for leaks came at once.

**Fix.** The fake lengthens the hold as it makes it. The check for leaks waits for the memory to come back, and fails as before if it never does.

**Test.** Each then passed 1,200 runs on starved cores. Of the 960 that we watched, the second had to wait in three, for a millisecond or two.

An independent review put bugs in, and found both as strict as before. Neither version of the first would notice an audit that waits out an outage before it judges.

**Cost.** None. **Tried and failed.** Nothing.
