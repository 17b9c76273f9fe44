# A callback that retried a refusal killed its program with a stack overflow

**How it showed.** An independent review had more commands than `WithMaxPending` allows during an outage, and retried each `ErrTryAgain` from its callback.

**Cause.** The router refuses such a command at once, so `Go` called back on its caller's stack, and the callback called `Go`. Invalid commands and a closed client did the same.

**Fix.** A command that fails without a node's answer, while any `GoAll` is under way, calls back on a new goroutine.

The review also suspected `GoAll` with a nil callback. It was right: the command was taken for one of `Do`, and its answer blocked whichever goroutine brought it. A nil callback now means that nobody is told.

**Test.** `TestACallbackThatRetriesDoesNotDeepenTheStack` and `TestANilCallbackHoldsUpNoOtherAnswer`. Both failed without the fix.

**Cost.** Two atomic additions for each `GoAll`, and a goroutine for each such failure. **Tried and failed.** Nothing.

**Found by.** An independent review.
