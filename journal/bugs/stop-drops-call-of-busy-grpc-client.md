# A planned stop failed the next call of a busy gRPC client

**Found by** an independent review of the protocols.

**Cause.** The second `GOAWAY`, which names the last call that was taken, was sent only when the client had answered a ping. After a second the node closed without it, so the library could not know that its next call was never begun.

**Fix.** It is sent after half a second in any case.

**Test.** `TestADrainNamesTheLastCallOfAClientThatDoesNotAnswerItsWarning`.
