# A repeat of `ReserveCart` was refused while its cart held the units

**How it showed.** Its ttl was the time until a deadline. A repeat of an older client's cart, which has another name, was refused too.

**Found by.** An independent review of the clients.

**Cause.** `ErrConflict` was passed on unexamined.

**Fix.** The client asks the keys for the cart, and adopts and extends it if the lines are the same.

**Test.** `TestARepeatMayAskForAnotherTTL`, `TestACartUnderAnotherNameIsRepeatedAndEnded`.
