# Behind a narrow link, the Go client never finished what gRPC did

**How it showed.** At 1 Mbit/s, one `Get` or `Set` of 1 MiB failed for all of a 40 s deadline, while gRPC took 8.7 s. At 2 Mbit/s, 9 of 30 `Set`s of 100 KB were done in 40 s, and the rest ended `ErrUnknown`. No answer was wrong.

**Found by.** An independent review of the clients.

**Cause.** Only whole messages counted as progress. So the client closed a stream that was moving bytes after 4 s, sent another copy behind the first every 3 s, and dropped the first's answer if it came later than that.

**Fix.** A link *crawls* while its socket moves bytes and more are waiting: unsent in the kernel, or as the rest of a message. The router does not count that time against a copy or its node, and neither the stream nor its open calls are given up meanwhile.
A frozen node's kernel takes only bytes that need not wait, so it is found out as soon as before. All the review's cases now finish. At first the client then [stayed on a narrow link that it could have gone round](client-stays-on-narrow-link.md).

**Test.** `TestALargeValueCrossesANarrowLinkOnce`.

**Cost.** Two system calls in each tick of the router, for each node that owes an answer. A node that falls silent while its link is crawling is waited for up to 2 s longer. Only Linux gives the counts.

**What is left.** The review's writes take up to 2.4 times as long as over gRPC. A value crosses again if it first went to a follower, or was held up while a stream was being opened.
