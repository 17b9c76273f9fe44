# In two seeds a replica stays recovering

**How it shows.** Seeds 979 and 1969 have not settled a minute after their faults. In the first, n1 has returned to an earlier machine and waits for n3, so its ranges have no leader.
In the second, n3's replica of the directory waits for n2, which is up and leads it.

**Found by.** A hunt for two mutants, after 3,750 other seeds had passed.

**Cause.** Not traced. Either may be the simulator's operator, and not the product.

**Test.** `TestSeedsThatStayRecovering`, which is expected to fail.
