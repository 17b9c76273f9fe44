# The feed's follower passed events that nobody had read, and waited for ever after a restore

**Found by** an independent review of the clients. The last three rows were known.

| What happened | Cause | Now |
|---|---|---|
| With a socket pair as its output, which Node.js gives a child, the cursor passed 200 of 200 unread events. | Whatever was neither a file nor a pipe was taken to have delivered. | Each kind of output has its own proof, and any other is refused beside a cursor file. A local socket is asked for the bytes in its queue. |
| After a restore on the same addresses, it said "still trying" for ever. | The client keeps to its cluster, and takes another's nodes for dead ones. | After each failed read, a new client starts a feed at those addresses. If that has another lineage than the cursor, the follower fails. |
| A consumer that crashed lost the lines in its buffer. | A pipe says only that it has been read. | The last batch is kept in a file until the next has been read, and a new run repeats it. |
| Another cluster's cursor was `TRIMMED`, with the advice to remove it. | A range gives one refusal for both. | The follower compares the lineages, and says to check `--addr`. |
| An interrupt left the children of `--exec` running. | Only the shell was killed. | The command has a process group, which is killed whole. It can therefore no longer read the terminal. |

**A reader's buffer.** We weighed three cures.

- Refuse pipes. That is the only complete one, and would break every documented `larch feed follow | consumer`.
- Keep the saved cursor one batch behind. On a quiet feed it would grow older than the history, and an ordinary restart would be `TRIMMED`.
- Keep the batch itself, which was chosen. It costs two more syncs a batch, and each new run repeats one batch.

**An independent review of that fix found three faults in it.**

| Fault | Now |
|---|---|
| We asked a terminal for its queue. Linux always says that a pseudo-terminal's is empty, so 38 of 40 events were lost. | A terminal is refused beside a cursor file. |
| An interrupted follower dropped the kept batch if its reader still lived. After Ctrl-C the reader always dies second, and lost 28 of 30 events. | The batch is always kept. |
| In a group of its own, the command outlived a `SIGKILL` to the follower's group, and delivered an old count after a newer one. | A shell in that group waits on a pipe from the follower, and kills the group if that closes. |

**What remains.** A reader that has read batches 1 and 2 and then dies may have dealt with batch 1, or only queued it. Both make the same system calls on the pipe, so only repeating everything for ever
would cover the second. `--exec` has a true acknowledgement.

**Tests.** `TestAFollowerPassesNothingThatItsReaderMayHaveLost`, `TestAFollowerRefusesAnOutputThatConfirmsNothing`, `TestAFollowerFailsOnceItsClusterHasBeenReplaced` and `TestAFollowersCommandAndItsChildrenEndWithIt`.
`TestKnownIssueAReaderThatQueuesTwoBatchesAndCrashesLosesTheFirst` is expected to fail.

**A named pipe.** A later review restarted the reader of a FIFO at once, and lost 18 of 21 events: the follower looked for a hang-up only between its reads of the feed. It now waits for one all the time. A follower that is frozen throughout the change of readers still misses it, since the kernel keeps no record of a hang-up.
A shell that keeps the pipe open while it restarts the reader shows no hang-up, and needs `--exec`. The test is `TestAFollowerNoticesThatItsNamedPipeHasHadAnotherReader`.
