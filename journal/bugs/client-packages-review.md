# The client packages could apply a write twice, and mix up replies after a fork

**Found by.** An independent review of the packages, before their first release. Two runs of two minutes under kills, pauses, partitions and cancellations showed nothing wrong.
Each fault below came from reading the code, and then writing a program aimed at it.

## A write arrived after its id was forgotten

**How it showed.** The id window was 10 s, and packets to one Redis port were lost for 45 s. Adding 1 returned 1 through another node, and the count later became 2, in all three clients.

**Cause.** The clients closed the silent connection, and the kernel went on retransmitting its command. The rule of half the id window bounds only what a client sends itself.

**Fix.** Such a connection is reset. Python sets `SO_LINGER` to zero when it connects, because redis-py closes a socket by itself after a timeout. node-redis does not show its socket,
and Node cannot reset a TLS socket. So TypeScript takes a plain socket from the diagnostics channel `net.client.socket`, and lays TLS over a socket of its own.
A proxy that has already taken the command can still deliver it late. So can a socket that a forked child has inherited and not yet dropped. [Dates](../dated-writes.md) later made such a copy harmless.

**Test.** `TestAnAbandonedConnectionDeliversNothingMore`.

## A fork's second thread borrowed its parent's connection

**How it showed.** With a switch interval of a microsecond, a parent read another key's count 22 times in 432 forks. After the fix, it read none in 916.

**Cause.** The first thread to notice the fork stored the new process id before it had dropped the inherited connections.

**Fix.** The id is stored last. We kept the check of the id, and did not use `os.register_at_fork`, since a server that forks in C need not run those hooks.

**Test.** `test_no_thread_of_a_fork_uses_its_parents_connection`.

## Cancelled calls never left a frozen node

**How it showed.** With `asyncio.wait_for(call, 1)` and one node of three paused, every call timed out. So did every call of a new client under a limit of 0.4 s.

**Cause.** Only an attempt that lasted 4 s counted against a node, and a cancellation also ended the first survey of the addresses.

**Fix.** The silence of cancelled attempts adds up, and the survey outlives its caller. We did not leave a node at each cancellation, since one caller's would then send all the others to the frozen node.

**Test.** `TestCancelledCallsDoNotHideAFrozenNode`.

## Smaller faults

| Fault | Now |
|---|---|
| A Promise that was not awaited passed for no lines, so an empty cart was reserved and committed. As a commit's options, it sold everything. | `InvalidError` |
| On a second event loop, an `AsyncClient` sent its write and then raised `RuntimeError`. | `InvalidError`, before anything is sent |
| Without `tls`, a client tried a TLS port until its timeout. Python said only that the connection was closed, since redis-py ignores errors from `CLIENT SETINFO`. | `InvalidError` at once, with the node's words |
| In a TypeScript program that did not list Node's types, keys and ids were `any`. | The declarations refer to those types. |
| The wheel allowed redis-py 8, which was never tested, though TLS depends on private methods of that library. | It asks for 6 or 7. |

`TestWhatOnlyOneLanguageHas` and `TestTLSAndTokens` cover all but the last.
