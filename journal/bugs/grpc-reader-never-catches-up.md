# A gRPC reader of crossings that had fallen behind never moved again

**Found by** an independent review of the clients, with 41 million events behind a cursor and a deadline of 5 s.

**Cause.** A sweep went on until the caller's deadline, and what it had by then was thrown away.

**Fix.** It stops after three quarters of the caller's time, or 3.75 s, and returns its cursor, as on the Redis port.

**Test.** `TestAReadOfTheFeedThatCannotFinishItsSweepStillMovesItsCursor`.
