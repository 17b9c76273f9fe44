# A busy node took its own delay for a client's silence

**How it showed.** Under a load of 100 to 300, `TestAStoppingPortClosesBetweenTwoPipelines` twice had a connection closed
in mid-pipeline, with one and seven `INCR`s applied. A library sends such a pipeline again, and counts them twice.
`TestAPauseInALibrarysPipelineDoesNotHideItsWrite` twice saw a connection cease to be hurried, although the test had
checked that its client never paused.

**Cause.** Both decisions rest on 250 ms of silence, and the port inferred that from what it had not heard. A read that
finds nothing makes no system call: it looks at a flag that the poller sets. So when the poller was kept from running and
the connection's timer was not, input lay in the socket and counted as silence. The silence was also measured from the
start of the turn that read the last command, which could be long before the read.

**Fix.** A silence is now observed. It begins at a reading of the clock taken after the last input, and lasts until a
reading taken before the kernel last said that the socket was empty. A delay anywhere can only make it shorter.
That costs a hurried connection one timer in 250 ms, and one system call when it has really paused.

**Tests.** `TestAStoppingPortDoesNotTakeUnnoticedInputForSilence` and `TestAWriteHurriesWhatFollowsItHoweverLateThatIsNoticed`.

**Wrong guess.** That pausing the node would show it. When the whole process wakes, the poller nearly always runs first.

**The other failures of those runs were the tests' own.** In one run four tests had their first `INCR` refused. That is
what a node must do when it has stood still for 0.83 s, so their set-up now does as `TRYAGAIN` says. Two tests that are
not about deadlines took longer than a third of their timeout, which is now an hour.
