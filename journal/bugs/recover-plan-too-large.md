# At 20,000 ranges, neither `larch recover` nor `larch restore` worked

**Found by.** An independent review of the operator's tools.

**How it showed.** With boundaries of about 40 bytes, both failed with "a request may be at most 3409024 bytes long". A dry run
passed.

**Cause.** The plan lists every range, and went to each node as one request, under the limit for clients.

**Fix.** Orders and reports go in parts of 1 MiB, whatever their step. A node puts one order together at a time, and forgets what
is abandoned after a minute. Two searches among excuses that took quadratic time now use maps.

**Test.** `TestAPlanAndAReportMayBeLargerThanAnyMessage`, with a plan of 100,000 ranges.

**Rejected.** A higher limit would only move the failure, and a request must fit in the node's memory for requests.

**Left as it is.** A welcome and the lists of ranges are still single replies, of at most 512 MiB. A node of the last release
takes no parts.
