# Small unfinished gRPC calls were never closed

**Found by** an independent review of the clients. Twelve connections left `Set`s of 60 KB unfinished, and another client then had 616 of 640 calls refused.

**Cause.** Only a request larger than the window counted as unfinished, and nothing watched a call's deadline before it was served.

**Fix.** Any unfinished request counts towards the 60 s after which its connection is closed, and it ends at its own deadline.

**Test.** `TestAnUnfinishedCallIsClosedHoweverSmall`. **Not covered:** a stream of reflection may stay open between two requests.
