# Scans with the longest bounds closed their gRPC connection

**How it showed.** Of 3,000 scans with bounds of 1,024 bytes, 1,000 at a time on one connection, 2,712 ended `UNAVAILABLE`.

**Found by.** An independent review of the ports.

**Cause.** A call is admitted with 2 KiB for its request, which two such bounds exceed. With no memory for more, the connection could only be closed.

**Fix.** A scan is admitted with 4 KiB, or is refused.

**Test.** `TestScansWithTheLongestBoundsDoNotBreakAFullConnection`.

**Cost.** None.
