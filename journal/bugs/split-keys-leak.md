# Any token saw the keys at which ranges are split

**How it showed.** The map of ranges, and redirects, had keys from outside its prefix.

**Found by.** The manual, as a limit.

**Cause.** Both gave whole descriptors.

**Fix.** They are cut to the prefix, and ranges beyond it are left out.

**Cost.** A Go client with such a token finds each import's record by a redirect.

**Test.** `TestATokenSeesOnlyTheBoundsWithinItsPrefix`, `TestARedirectShowsNoBoundOutsideTheTokensPrefix`.
