# A cart's line was taken for a single hold

**How it showed.** A hold was granted under a cart's name, and was still `HELD` once sold. The release of a sold line, or of one whose hold has over 40 bytes, said `OK`.

**Found by.** An independent review of retail work.

**Cause.** Only some commands looked for a line, and only for a live one under its full name.

**Fix.** From format 10 whichever comes second is a `CONFLICT`. A key remembers a sold line, and knows the digest of a long hold.

**Cost.** An id for each sold line, for the id window, and a look-up for each new line. Neither has been measured.

**Test.** `TestNoCommandOnASingleHoldTakesACartsLineForOne`.
