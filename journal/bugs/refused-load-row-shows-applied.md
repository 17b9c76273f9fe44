# A refused row of a load had the status `APPLIED`

**How it showed.** Nothing had been set.

**Found by.** An independent review of the clients.

**Cause.** The load's id lies on its first key, and its status ignored that row's code.

**Fix.** It is that row's.

**Test.** `TestTheStatusOfALoadIsThatOfItsFirstRow`.
