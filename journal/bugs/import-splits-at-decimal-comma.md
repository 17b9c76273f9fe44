# An import cut rows at their decimal commas

**Found by** an independent review of imports.

**How it showed.** Without a header, `KET-2;Wasserkocher;12,00` became the key `KET-2;Wasserkocher;12`, with a count of 0.

**Cause.** Only readings of exactly two cells were compared, so the comma had no rival. The guard on later rows looked only at what followed the first semicolon.

**Fix.** Another separator is a rival if it cuts the first line at all, and gives any of the first lines a number after its first cell, however many cells there are.
The file is then refused, unless a `sep=` line says which is meant. The guard on later rows looks after every semicolon.

**Tests.** `TestAFileThatIsATableUnderTwoSeparatorsIsRefused` and `TestNoWayOfSavingATableGivesOtherRows`.

**Cost.** A file with keys such as `north|417|cup` needs a header.
