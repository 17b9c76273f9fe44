# A running Go client was refused the ranges of a leader that was unsure of its tokens

**How it showed.** The directory had lost its majority. A node was cut off for 8 s, so it refused all tokens from then on, but it led ranges again. A client that was already connected to it was refused those for good, though the Redis port and a new client were served.

**Found by.** An independent review of the clients.

**Cause.** A new stream is refused at its greeting, so the node counts as cut off, and a follower is asked to pass commands on. On an open stream each refusal was an answer, which made the node look reachable.

**Fix.** Such a refusal has the cause `Unreachable`, so both clients do alike.

**Test.** `TestALeaderThatIsUnsureOfItsTokensIsReachedThroughAFollower`.

**Cost.** While every node is unsure, only a client's first refusals give that as the reason.
