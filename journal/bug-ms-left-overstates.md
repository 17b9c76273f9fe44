# `ms_left` could promise more than a hold had

**How it showed.** By reading. `STOCK.HOLDS` took the range's clock to have stood still from an entry's stamp until it was applied, so it overstated by that wait.

**Fix.** [The margin](bug-late-commit-forgets-id.md) bounds what the clock gains in that wait. A hold lasts a margin beyond its deadline, and `ms_left` leaves out the greater of that and the last entry's.

**Test.** `TestMillisLeftAllowsForTheLastEntrysWait`.

**Cost.** None.

**What is left.** A leader that has just been elected reckons from when it applied the last entry as a follower, which is about 200 ms later than the commit.
