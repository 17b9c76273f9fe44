# Readers that waited on a quiet feed hung, kept memory, and stretched deadlines

**Found by** an independent review of the clients.

| How it showed | Cause |
|---|---|
| A gRPC `FeedRead` over 61 ranges hung after six quiet seconds, and so did its connection's scans. | Each poll kept its claim until the call ended, so the call came to wait for itself. |
| Ninety waiting Redis readers had another client's large `GET`s refused. | A reader kept its claim through the whole wait. |
| The command after a refused `FEED.READ` was answered in 58.8 s. | The connection's time was put forward by the whole wait, in advance. |
| An `INCR` behind a waiting read was refused after 10 s. | Only an earlier write ended the wait. |
| SIGTERM broke the connection under a gRPC reader. | Only the Redis port ended waits for a drain. |
| The Go client's `FeedRead` ignored `WithTimeout`. | `Gather` ignored its call's timeout. |

**Fix.** A wait is one poll after another. Each poll claims memory and has a deadline like any listing, and nothing is kept between two.
`ReserveReply` asserts that its call keeps no claim. A stop ends a wait on both ports, and so does a plain write that is, or may be, behind it.

**Test.** `TestEveryWaitEndsInTimeAndHoldsNoMemory` runs five cases through all three APIs, over many ranges. Two more tests lie beside it.

**Cost.** A Redis reader queues for memory at each poll, so a flood of large reads can have it refused in mid-wait. With several commands behind it, it waits for only 150 ms.
