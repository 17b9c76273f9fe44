# A token that was refused over gRPC had no reason

**How it showed.** `NOAUTH`, and the `TRYAGAIN` of a node that is unsure of its tokens, lacked the `ErrorInfo` that `larch.proto` promises. A client that retries by the reason did not.

**Found by.** An independent review of the clients.

**Cause.** Calls that are refused before their handler made their own errors.

**Fix.** They use `clientapi.Report`, as the handlers do.

**Test.** `TestARefusedTokenHasAReasonOverGRPC`, which failed before. The review's case passes.

**Cost.** None. **Tried and failed.** Nothing.
