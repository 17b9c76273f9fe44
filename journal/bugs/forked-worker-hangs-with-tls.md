# With TLS, a forked Python worker could hang in its first call

**Found by** an independent review of the clients, in 5 of 792 forks.

**Cause.** Another thread of the parent held the `SSLContext`'s lock at the fork. The context is the caller's and cannot be copied, and OpenSSL has further locks that all connections share.

**Fix.** Each step of setting up TLS, up to the first reply, is taken without blocking, under one lock that a fork waits for. The wait for the network is outside it, so a frozen node delays no fork.

**Cost.** A program's handshakes compute one at a time. A server that forks in C, without Python's hooks, is not covered.

**Test.** `test_a_fork_inherits_no_lock_of_tls`.
