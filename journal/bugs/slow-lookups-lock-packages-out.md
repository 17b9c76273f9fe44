# One silent name server locked the packages out of a healthy cluster

**Found by** an independent review of the clients, on real processes. For Python's blocking client it came with the fix that bounds a lookup by the timeout.

**How it showed.** Each lookup took the resolver's 5 s. No sale was made in 45 s, in either language.

**Cause.** An attempt waits 4 s at most. The lookup that it had left was finished when its name's turn came again, so its answer was dropped and another was begun.

**Fix.** A name that has been found before waits 0.25 s for a new lookup, and then goes by the last. The new one still ends in the background. The wait is needed since the addresses of a restarted node may have changed.

**Tests.** `test_a_name_that_was_found_serves_while_its_next_lookup_hangs`, and its like in JavaScript.
