# An ended cart showed a version that was never granted

**How it showed.** A release raced a change that asked for 1,000 of 10 units, and `CART.GET` showed that version in force.

**Found by.** An independent review of retail work.

**Cause.** A change's caller can be told `OK` before the record has noted the replies, so an ending took any change that it cut short as granted.

**Fix.** From format 10 the ending's write asks each line whether it held what the change wanted. The version comes into force unless one says no.

**Cost.** A line cannot say no if its range's floor has passed the ending, or if its full disk can store no line. The version is then shown as before.

**Test.** `TestAChangeThatIsCutShortIsInForceOnlyIfEveryLineGrantedIt`. `TestEveryStateIsSafeAndCanBeFinished` explores both formats.
