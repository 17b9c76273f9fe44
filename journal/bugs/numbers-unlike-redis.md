# Numbers and flags were not read as Redis reads them

**How it showed.** `INCRBY n 007` and `INCRBY n -0` were applied, and `SET k v NX NX` was refused. Redis does the opposite.

**Cause.** Go's parser takes several spellings of a number, and `SET` allowed one option.

**Fix.** A number must be written as it would be printed, in every command. `NX` or `XX` may be repeated.

**Test.** `TestNumbersAndFlagsAreReadAsRedisReadsThem`.

**Cost.** A program that pads its numbers with zeros now gets `ERR`.

**Found by.** An independent review.
