# Calls of the packages outlasted their timeouts, or never got a long reply

**Found by** two independent reviews of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With a timeout of 2 s, Python's blocking client read a slow reply for 17 s. | Each `recv` began the socket's timeout anew. | redis-py gets a socket of ours, which knows the deadline. | `TestAReplyThatIsStillArrivingEndsAtTheTimeout` |
| It waited 12 s for a name server, and asked no other node. | redis-py looks a name up before it has a socket. | A lookup has a thread of its own, which callers share and can leave. | `test_a_lookup_that_hangs_keeps_no_call` |
| asyncio and TypeScript dropped a reply of 6 MB after 4 s, again and again. | Silence was counted from the last whole reply. | It is counted from the last byte. TypeScript looks at its socket's count four times in that wait, since TLS shows it no data. | `TestAReplyThatIsStillArrivingIsNoSilence` |
| `timeout=sys.maxsize` raised `OverflowError` once all connections were in use. | A lock refuses so long a wait. | Each wait is capped. | `test_a_call_without_a_limit_can_wait_for_a_connection` |
