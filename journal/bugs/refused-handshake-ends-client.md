# One restart of its node ended Bun's Redis client for good

**How it showed.** With tokens, Bun 1.5's own client answered "Connection has failed" for ever after its node had been restarted, in 5 of 5 runs. No answer was wrong.

**Found by.** An independent review of the clients.

**Cause.** It connected while the node was unsure of its tokens, and its `HELLO` got `TRYAGAIN` and a tab. It takes that for a wrong password, though not `TRYAGAIN` and a space.
And by reading: a node that had yet to join refused a token but kept the connection, on which a library that does not send its token again would get `NOAUTH` for good.

**Fix.** A handshake that cannot be judged is refused with a space. The tab keeps go-redis from repeating a pipeline, but with tokens nothing behind such a refusal runs: the connection ends, now on a node that has yet to join too.

**Test.** `TestAHandshakeThatCannotBeJudgedIsNotTakenForAWrongPassword`, which failed before. Bun's client now lives through three restarts on real processes.

**Cost.** A library that goes on after a refused token sees a closed connection, and not the advice to run `larch init`.
