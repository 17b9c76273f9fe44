# The last release dropped a message that had a new read in it

**How it showed.** During an upgrade, `CART.LIST` got `TRYAGAIN` after 3.75 s, and the old leader logged a malformed message. It would have dropped any other call in that message too.

**Found by.** Running a node of 1b15e70e beside a new one.

**Cause.** That release takes every op from 16 on for a write, and so expects a token and a stamp after it.

**Fix.** A read with such a number is encoded with those fields. The old node then answers that the operation is unknown.

**Test.** `TestALaterReadIsEncodedLikeAWrite`.
