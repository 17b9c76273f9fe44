# The same node applied go-redis's copy of a pipeline

**Mended. Found by** an independent review of the clients, against d5ea168d.

**How it showed.** go-redis sent one pipeline of `INCR`s on new keys, with no balancer.

| | Trigger | Counted | Cause |
|---|---|---|---|
| 1 | No fault, and a `ReadTimeout` of 1 or 2 s | Four times; once on d5ea168d | [Replies renewed the deadline](long-pipelines-are-refused.md) up to 2.25 s, and also the time from which a hang-up counted as giving up. go-redis has one timeout for all replies. |
| 2 | Two pauses of 5 s | Twice | A copy that was cut short was remembered only as far as it had been read, and the original was forgotten. |
| 3 | Sent during a pause of 4 s, or resent during one of 11 s | Twice; the first once on d5ea168d | The kernel was asked for the pipeline's age after the node had let its rest in, so it seemed new. |

With `SET`s in place of the `INCR`s, the third undid another client's confirmed write, on d5ea168d too.

**Fix** (`internal/server/resp`).

- Both renewals are deleted. Recognising the copy would not have been enough, since behind a balancer it goes to another node.
- A copy is remembered as far as any earlier one got. A long one that is cut short is remembered however soon that happens.
- The kernel is asked before the hold. A wait of 0.83 s or more in the socket counts towards the deadline, so those increments are refused wherever the copy goes.
- A pipeline with increments loses 2.5 µs of its time for each command that was read ahead, so that its refusals come in time too.

**What was tried.** go-redis had a timeout of 1 s, and each connection went to the next of three nodes. All shared four cores of a busy machine, so the figures are rough.

| Build | Pipelines of 50,000 to 390,000 commands that doubled |
|---|--:|
| d5ea168d | 3 of 12, all of 380,000 with listings |
| The renewals deleted | 4 of 12: those, and one of 300,000 `INCR`s |
| And 1.5 µs a command, beyond the first 0.1 s | 2 of 28 |
| And 2.5 µs a command | 0 of 42 |

**Wrong guesses.** That to restore 0.83 s would restore the old behaviour. d5ea168d left a long pipeline in the socket, so its library's timeout for replies began late. Reading ahead starts it at once.
And that an earlier deadline is always safe: once every increment was late, none hurried the connection, and its listings outlasted the library. Such a pipeline is now hurried when it is dated.

**Tests.** `TestRepliesDoNotRenewAHurriedPipeline`, `TestAPipelineThatWasReadAheadLeavesTimeToRefuseItsRest`, `TestAClientThatHangsUpWhileRepliesFlowHasGivenUp`,
`TestACopyThatIsCutShortLeavesTheNextOneKnown` and the two `TestTheWaitInAPausedNodesSocket` tests each fail without the fix.
The first replaces a test that demanded the renewal. `TestEachMixedPipelineHasAsLongAsTheFirst` relied on it too, and its pipelines now take 0.7 s, and not 1.5.
`TestAnIncrementCountsTwiceOnlyIfALibrarySentItTwice` could not parse the missing key when a woken node refused every increment, so it now sets the key to 0 first.

**Cost.** More of a library's long pipeline of increments is refused. Of 150,000 `INCR`s d5ea168d served all, and the fix 8,000 to 31,000, when the machine was about twice as busy.
Of 300,000 it serves none. `redis-cli --pipe` from a file is still served whole.

**Not covered.** [A lost reply](library-resends-after-lost-reply.md): the link drops it, or the node is paused after it has applied writes and the copy goes to another. The second doubles on d5ea168d too.
A proxy that hides the hang-up hides the copy too.
A pipeline of over 1 MiB of `SET`s that was sent during a pause is still begun on a fast link. A review saw the same node apply the copy of 40,000 in 4 runs of 21, and we do not know why it missed the hang-up.
A machine that needs over 3 µs for a refusal can still outlast a timeout of 1 s.

**What a review of this fix found.**

- Reads before the first write emptied the socket, and so hid the pipeline's age. The kernel is now asked as a flow becomes long, which costs a system call for reads too (`TestReadsBeforeTheFirstWriteDoNotHideTheWaitInTheSocket`).
  That age at first passed on to the next request (`TestReadsThatWaitedInTheSocketDoNotAgeTheNextWrite`).
- A job that hangs up at its first `UNKNOWN` looks like a copy that was cut short, and is refused until it rests for 20 s. And a connection refuses even reads for 0.2 to 0.4 s after a pipeline that had waited out a pause. Both stay, since the doubles were worse.
- The longest pipeline of `INCR`s that go-redis got served whole was 20,000 in each of three rounds, against 60,000 to 130,000 on d5ea168d, in turns on four busy cores.
