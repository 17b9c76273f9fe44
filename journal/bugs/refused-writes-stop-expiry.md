# Writes that were refused kept a range's holds from expiring

**How it showed.** On full disks, callers went on sending writes that were refused. A hold of 12 s was still shown 5 to 20 s past its ttl.

**Found by.** An independent review.

**Cause.** A leader made its empty entry only if no write was queued, since a write tells the time too. It looked before it had refused them, and found some at every step.

**Fix.** It looks afterwards (`leadership.tellTime`). That also covers writes that are past their deadline.

**Test.** `TestWritesThatAreRefusedDoNotKeepTheTimeFromBeingTold`.

**Cost.** None.

**Tried and failed.** Nothing.
