# A release that had ended with `WrongTypeError` ended a hold afterwards

**Found by** an independent review of the clients.

**How it showed.** A release went to a node that was cut off, and its repeat got `WRONGTYPE` from another. The caller mended the key and reserved. When the cut healed, the first copy ended the new hold.

**Cause.** Both packages took every `WRONGTYPE` for a recorded refusal. A commit, a release and an extension bring no id under which it could be recorded.

**Fix.** For those three it speaks for one attempt, as `NOHOLD` does. After a doubt, the call ends with `OutcomeUnknownError`.

**Test.** The three stories of the wrong type in `TestAnErrorSpeaksForEveryAttempt`.
