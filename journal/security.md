# Nodes and admins have certificates, and applications have tokens

**The first admin.** Tokens live in the directory, which does not exist before `init` and may be down when an operator
needs to act. A password printed at the first start would end up in a log; one given by a flag, in a unit file. The
cluster already has a secret, its authority, so certificates are the way in: a node's for founding, an admin's for
making tokens. The price is that an admin's certificate cannot be revoked short of replacing the authority.

**One port, and no ALPN.** Peers could have been told from gRPC by ALPN. Instead a peer begins with a few bytes in the
clear and then starts TLS. The port is split the same way with or without TLS, each side keeps its own TLS settings
(peers must show a node's certificate, clients need none), and a node can say in words that the other has another
format or no TLS. It costs one round trip per connection. Identities are sent only inside TLS.

**Checking before reading.** A gRPC interceptor runs after a plain call's message has been read, so a stranger could
have had 1,024 messages of 3 MiB buffered on each connection. The check is in a tap, which sees only headers.

**Revocation.** A stream or a Redis connection can live for months, so a session looks at its token's record again for
each request or batch. That is one read of a map which takes no lock.

**Floods.** One limit on the shared port would have let idle connections shut out peers. So connections that have not
yet said what they are displace one another, oldest first, and only clients count towards a cap. On a node with a
1 GiB budget, 6,300 idle or garbled connections across the three ports took it from 47 to 98 MiB resident. After
200 MiB of values had been stored (peak 670 MiB), 60 Redis clients that each asked for 3 GB and read nothing, and 100
that each left a 4 MB command unfinished, raised the peak to 686 MiB. Another client was served after each.

**Replies that are not read.** gRPC takes a reply at once and keeps it while the call's window is shut, so 1,024 plain calls
for the largest value held a gigabyte on one connection, after their handlers had returned. Fewer calls a connection would
have punished small ones. Instead large replies are encoded into buffers whose release gRPC reports, and charged to their
connection until then. gRPC forgets to release one whose call is cancelled just then, so the collector also ends a charge.
Requests that are begun and never finished go on the same account, by counting what arrives in HTTP/2's data frames.

**What TLS costs.** Nothing that we could measure. Five alternating pairs of 5-second runs of the main job, on three
nodes of two cores with 500 ranges on an idle VM; server CPU in µs a command, median and range. The client showed a
certificate, so the look-up of a token is not included.

| Commands a second | Plain | TLS |
|---|---|---|
| 30,000 | 32 (25 to 37) | 29 (24 to 49) |
| 300,000 | 9.7 (8.4 to 11.4) | 9.0 (8.0 to 10.4) |

**What the fuzzers found.** Runs of 6 to 50 seconds each found no crash. Writing the one for apply, which compares a
steady replica with one that restarts after every request, exposed one fault: a reserve could carry a condition byte
that was cut short on saving, so its repeat was answered differently after a restart. Such a command is now invalid.
Messages between replicas are fuzzed only as far as their decoding, because Raft stops on purpose when a well-formed
message contradicts its log.
