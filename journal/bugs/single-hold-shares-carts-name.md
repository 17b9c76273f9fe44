# A cart's line was taken for a single hold

**How it showed.** A hold was granted under a cart's name, and was still `HELD` once sold. The release of a sold line, or of one whose hold has over 40 bytes, said `OK`.

**Found by.** An independent review of retail work.

**Cause.** Only some commands looked for a line, and only for a live one under its full name.

**Fix.** From format 10 whichever comes second is a `CONFLICT`. A key remembers a sold line, or one for which it refused a reserve. Every stock command looks for the digest of a long id.

**Cost.** An id for each sold line, for the id window, and a look-up for each new line, single hold and long id. None has been measured.

**Test.** `TestNoCommandOnASingleHoldTakesACartsLineForOne`, `TestAReserveThatNamedALineStaysRefusedOnceItsCartHasEnded`, `TestACartsLongHoldIsNoIDForAnAdd`.
