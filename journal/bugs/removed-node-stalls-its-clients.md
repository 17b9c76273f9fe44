# A removed node held each command for 2.5 s before refusing it

**Found by** an independent review that followed the manual.

**Cause.** Its router retried what its former peers refused, until the deadline.

**Fix.** A router whose node knows that it was removed gives up at the first refusal. The refusal of a token also names that cause.

**Test.** `TestARemovedNodeDoesNotRetry`.
