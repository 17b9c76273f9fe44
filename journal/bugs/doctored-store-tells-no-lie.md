# A test of the benchmark's ledger failed on starved cores

**Found by** a starved `make test`, once.

**How it showed.** A fake store that grants the repeat of a released reserve was not caught in 30,000 commands.

**Cause.** It is in the test, by reading: 24 starved runs did not repeat it. A lane repeats one in a hundred writes, from a sample of 64. A starved lane sends in bursts,
so a reserve has left that sample before its release is answered, and the store may never get to lie.

**Fix.** `TestARepeatThatIsGrantedAfterItsReleaseIsCaught` counts the lies, and fails once 20 have gone unnoticed. It also fails if the ledger complains before any.

**Cost.** It no longer bounds how many commands the ledger may take.
