# One slow log has the commands of every API, and a flood of them is thinned

## The problem

An independent review could not find out who was slow: `SLOWLOG` and `CLIENT LIST` were refused. A node did keep slow Raft entries and syncs, for `/debug/slow`,
but those name no caller, and a read or a wait on a connection has no entry.

## The decision

Package `callers` has the log and the list of connections. `SLOWLOG` and `/debug/slow` are two views of it, with one threshold, 20 ms.

- **Each API reports when it replies,** since only it knows the caller. The Redis port and gRPC's brief commands use the time that each turn has read already.
  A Go client's stream reads the clock once for each run of answers.
- **The stages ride in the call,** as 16 bytes of whole milliseconds. The router notes its attempts, and the leader, only for a slow entry, its three stages.
  They do not cross the network, which would need a new field in replies. An entry names the leader, whose own log has the rest.
- **Only the verb and the first key are kept.** Redis keeps all arguments, and hides those of a list of commands. Here nothing has to be remembered to be hidden.
- **The summary is the last of the entry's words.** Libraries expect Redis's six fields, and the sixth is the client's name.
- **Commands have a ring of their own.** In one ring, a slow disk's entries would displace the commands that it had slowed.
- **A second has 128 records,** and then only those a quarter slower than its slowest. Under overload, or far from the leaders, every command is slow, and a lock
  and a record for each would cost most when there is least to spare. Plain sampling would lose the one command that matters.

## What went wrong

The first version took the token's name from the call. A host clears that once a second node has vouched for it, so the Go client's writes had no token.
The test of all three APIs found that, and the name now comes from the connection.

## Cost

These are from a busy machine, with a load average of about 80, so they bound the cost and do not measure it.

| What | Before | After |
|---|--:|--:|
| `BenchmarkThePortAlone/16x64`, CPU ns a command, 14 alternating runs on one core | 928 (629 to 1,006) | 899 (676 to 1,071) |
| The same with `600x1` | 28,045 (17,524 to 35,342) | 29,026 (22,233 to 33,748) |
| The router's `BenchmarkARound`, ns a call, 5 alternating runs | 316 (268 to 317) | 301 (273 to 314) |

Five earlier runs of the port on two cores looked worse: 893 against 1,009, and 18,045 against 20,468. A profile gives the check at each reply 0.7% of the port's time.
`BenchmarkReports` has 18 ns for a connection's note of its turn, and 19 ns for a slow command that is thinned out. gRPC and the streams were not compared.

Through go-redis, `SLOWLOG GET` took 0.2 ms for 10 entries and 1.5 ms for 413. `CLIENT LIST` took 0.1 ms for a few connections and 2.7 ms for 1,004.
