# After a refused `MULTI`, go-redis gave one key's count for another

**How it showed.** With no fault, a transaction was refused. The next plain pipeline on that connection got its leftover errors, and then each reply three places late, with no error.
That happened 50 times of 50 with go-redis 9.7 to 9.23, whenever the refusals left in more than one packet.

**Found by.** An independent review of the clients.

**Cause.** Those versions read no further after an error to `MULTI`, and put the connection back in their pool. Redis hardly ever refuses `MULTI`, and Larch always did.

**Fix.** Larch answers as Redis does a transaction that is doomed: `OK` to `MULTI`, an error to each command, and `EXECABORT` to `EXEC`. Still nothing of it runs.

**Test.** `TestNothingOfARefusedTransactionRuns` now requires those answers. It required the refusal of `MULTI` before, and so did the audit's list of bad commands.

**Cost.** A change of protocol: the refusal comes one reply later. `PING` and the like are now refused inside a transaction too.
