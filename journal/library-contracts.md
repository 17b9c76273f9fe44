# Six places relied on what a library does not promise

An independent review compared the code with the documents and sources of gRPC, Linux, etcd's raft and Pebble.

| What was wrong | Now | Test |
|---|---|---|
| Any error in making a spare log segment, even a failed sync, was taken for a full disk. Any error from `Stat` was taken for absence. | Only a shortage is overlooked, and only "no such file" is absence. | `TestOnlyAShortageIsOverlookedWhenASpareIsMade`, `TestAFileOfWhichTheDiskCannotTellIsNotTakenToBeAbsent` |
| gRPC's deadlines never reached a command. | They do. | `TestACallsDeadlineReachesItsLeader` |
| The Go client's format took a bit of the tag, and kept its name. | The name is raised, and is tied to a sample's bytes and to the tag's flags. | `TestTheClientsFormatChangesOnlyWithItsName` |
| A read with `RWF_NOWAIT` was trusted to start the disk. | A miss asks for the page, from another goroutine, since asking can wait. The gain was not measured. | `TestALookUpThatMayNotWaitHasItsPageFetched` |
| Raft's messages were forged in five files, and one repeated an entry's pointer. | One file has them, each with what it relies on. | `raftadapter_test.go`, against a bare `RawNode` |
| An option overflowed inside Pebble, and an error was known by its text. | The option fits, and tables' sizes are compared with the manifest. | `pebble_test.go`, `TestATableThatIsCutShortIsCorruption` |

**gRPC's timers.** The deadline was hidden because gRPC never stops the timer of a call that is refused at its headers. It cannot be carried round that guard, since gRPC drops the header once it has read it.
To decode the headers a second time would cost every call, and to close a connection after many refusals would punish an honest client of an overloaded node. So each call has a parent context of its own, which a refusal cancels.

**Two things still go beyond the documents,** and have a test that a new version must pass. Raft's `MsgStorageApply` is still not answered one by one, because the fast paths commit entries that raft has not seen.
And Pebble's log is still off, since it would write everything a second time. `TestWithoutItsLogPebbleKeepsAPrefixOfWholeBatches` cuts the power at each sync, rename and removal.

**Wrong guess.** That a test of which fields each decoder reads would notice any change of format. A new flag in an old field reads the same fields.
