# A Go client's scan was refused for good after an outage

**How it showed.** All nodes were down for 40 s. A `Scan` that began as they returned, with a deadline of 30 s, got its first page and was then refused until that deadline, by a healthy cluster.

**Found by.** An independent review of the clients.

**Cause.** A listing turned its deadline into cluster time once. That time then leapt. The router allows for a leap during a call, but each later page was a new call with a deadline in the past.

**Fix.** Each page asks for its deadline as it starts. A node that gathers pages for a caller still goes by the one deadline that it was sent, and refuses within its own timeout.

**Test.** `TestAScanOutlastsALeapOfClusterTime`, which failed before. The review's scan now ends in 1.1 s.

**Cost.** None. **Tried and failed.** Nothing.
