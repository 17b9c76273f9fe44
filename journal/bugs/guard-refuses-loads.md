# The guard against resent pipelines refused loads, slowed SETs and doubled an increment

**Mostly mended. Found by** an independent review of [that guard](long-pipelines-are-refused.md), against d5ea168d.

**How it showed.**

1. A client with no greeting and a timeout of 12 s was outwaited, timed out while 200,000 `INCR`s were served, and sent them to another node.
2. One large `GET` before 600,000 piped `SET`s had half of them refused.
3. A load that was run again within 20 s got `UNKNOWN`, even if the first had ended well, with `QUIT` or a half close.
4. 250,000 `INCR`s from `nc -N` were all refused.
5. Pipelines of 100 `SET`s of 4 KB took 212 ms each, where they had taken 2.

**Cause.** The node told loads from libraries by their timing, which proves nothing: a timeout may have any length. And it took every link for a slow one.

**Fix.**

- Increments are never outwaited. The node reads ahead for an end that no library sends (`resp/loads.go`): the blank line and `ECHO` of `redis-cli --pipe`, or a half close on a
  connection younger than any library's timeout. Such a pipeline has no deadline and is nobody's copy. If the node has read further than it could serve a library, and finds no such end, it begins no plain write.
- A client that has sent `QUIT` and been answered has not given up.
- By reading: a copy that its own hold refused got `TRYAGAIN`, though the first had been applied. Copies are now looked for before the hold too, and get `UNKNOWN`.

One run each, with the nodes and the client on three cores:

| | Before | After |
|---|---|---|
| 1,000,000 piped `INCRBY`s, one node | half done after 39 s | 4.6 s |
| A `GET` and 600,000 piped `SET`s | refused in part | 4.4 s |
| 250,000 `INCR`s and a half close | refused | 1.5 s |

**Tests** are in `hold_test.go` and `attempts_test.go`.

**Wrong guesses.** That to go by `redis-cli`'s last bytes is to guess the library again. A wrong guess of a library doubles a write, but a missed end only refuses one.
And that a client which takes its replies is no library: its machine takes them.

**The fix caused two bugs**, which an independent review found. It let a load have four slow commands, but one `FEED.READ` that waits outlasts any library, whose copy then undid a write.
That allowance is gone (`TestOneFeedDoesNotKeepALibrarysSetsWaiting`). And a `SET` that skipped the silence left the `INCR` behind it only 0.83 s (`TestEachMixedPipelineHasAsLongAsTheFirst`).

The same review found an older one. go-redis with a timeout of 200 ms hung up during the silence, which passed for the pipeline's end, and an `INCR` counted four times.
A close that comes 42 ms or more after the last command now means that the client gave up (`TestAPipelineIsNotBegunIfAShortTimeoutEndsDuringItsHold`). That program gets only timeouts, where d5ea168d served it.
At first the node's own delay counted too, and prompt half closes were refused (`TestTheNodesOwnDelayDoesNotMakeAHalfCloseLate`).
A timeout that ends just after the silence, while the pipeline is served, can still count twice.

**Tried and undone.** `SET`s skipped the silence if their connection had already brought about as much at once. The 212 ms fell to 9. But a link that slowed could cut a pipeline between two commands, by chance,
and its copy then undid another client's write on the same node. A lower bound on the size would only make that rarer. So the fifth bug stays.

**Open.** Each has a test that is expected to fail.

- A load that takes over 2.5 s to come and then half closes is refused. A proxy that passes on an abandoned pipeline and its hang-up sends the same bytes at the same times.
- A program that is interrupted and run again sends just what its library's copy would, and gets `UNKNOWN`. So does a piped load whose end the node has no memory to reach, and its rest is refused.
- Such a load is also refused in part if it has a listing, a cart or a large read.
- Every pipeline of over 1 KiB with a plain write still waits for the silence.
- A piped load of `INCR`s whose source pauses, or exits late, is taken for a library's, and past 400,000 is refused wholly. Awaiting its end for 2.5 s served it, but delayed other clients' refusals by as much, and was not kept.
