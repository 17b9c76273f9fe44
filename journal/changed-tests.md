# The tests that changed with the fixes

An independent review read every change since `3ab6a5b` to a test, a scenario, the simulator's checks, chaos, the audit and the mutants, and
those to tests that were new since then. It asked whether a real failure would now pass. *Tried* means that it put a bug in, and the test failed.
Changes that only follow a renamed function or a new format, or only add cases, are left out.

## Weakened, and mended

| Test | What changed, and why | Verdict |
|---|---|---|
| `TestAPauseIsJudgedByTheClustersIDWindow`, `TestCommandsThatWaitedThroughAPauseAreDropped` | They expect `TRYAGAIN` and not a closed connection, which libraries would answer by sending again. | Right for the Redis port, but all the pause tests then passed with a main port that never closed. The first now requires that too. Tried. |
| Scenario `needless-catch-up` | A link is cut, so that the leader stays. Before that, a fix of catching up had changed what its steps lead to. | It passed with its bug put back. It is staged anew, and has the mutant `needless-fetch-holds-up-writes`. |
| Scenario `forgotten-vote` | Nothing in it. But its candidate had come to stand again on waking, before it read the vote. | The mutant `forgotten-vote-counts` survived. The candidate's clock now stands too, and six seeds of six catch it. |
| Scenarios `state-goes-back` and `compaction-meets-snapshot` | Nothing in them, but their draws had shifted. | The mutant `mark-ignores-tombstones` survived them, and so did a snapshot that the fast path drops. Each has a seed that reaches its case again, and a mutant that shows when it does not. |
| [The flood test](bugs/flood-test-fails-on-busy-cores.md) | Refusals after a wait of 1.5 s no longer counted, since starved cores cause them. | With a bug put in, it excused 2,183 of 2,317 refusals. The readers must now also meet the old bound, in one round of as many as fit. Tried. |
| `TestAPipelineIsReadToItsEndThoughItsRepliesFindNoRoom` | Other local commands took the place of its `PING`. | That had been a bug of its own, and is back beside them. |
| The simulator's operator | It runs `larch recover`, and came to do so for any range on or just after one that had been recovered without need. | Too wide. It now steps in only where a replica waits for a harmed or a halted one, which is narrower than at first. |

## As strict as before, or stricter

| Test | What changed, and why | Verdict |
|---|---|---|
| `harness/check`, `rules`, the models, `audit/contract.py`, `audit/shelves` | A refusal for the wrong type or for overflow is remembered, as the contract now says. | Stricter. |
| `TestKilledImportKeepsSales` | It allows no row in doubt, and adds a row that sold out, one that was deleted and a run that wakes. | Stricter. Tried. |
| `TestRecoverReformsTheDirectoryFirstAndCarvesNext` | It is now `TestRecoverCarvesFirstAndReformsTheDirectoryLast`. [The order that it required lost keys](bugs/directory-first-erases-kept-keys.md). A later review judged it: see the end of this page. | The old order was the bug. One run must still do all, and no node may be left to ask a lost directory for an id. Tried. |
| `FuzzRecovery` | [A whole batch that is not understood](bugs/make-fuzz-fails.md) is no damage, and must be left alone. | The old test was wrong. Nothing else is excused. |
| `TestFind` | One seed of two is no longer believed, so its cases have two. | The old case was the bug. Tried. |
| `TestErrorCodes` | [A `DEL` of both kinds](bugs/del-of-both-kinds.md) gives its count. `UNKNOWN` is still required where a key is out of reach. | The old case was the bug. |
| `TestNothingOfARefusedTransactionRuns`, `TestBadInputChangesNothing` | `MULTI` answers `OK`, and `EXEC` refuses. | Still nothing may run. |
| `TestRecoveryPlans`, scenario `lost-for-good` | A reform is the one remedy left. The scenario now requires repair too. | As strict. |
| Scenario `recover-crashes` | A sole member that has rebooted needs the operator again. | Its mutant is still caught. |
| Scenario `late-look-up` | Messages are held where a link was cut. | Tried. |
| Scenario `late-commit` | The repeat goes through a node, since [a Go client's first write after a long outage](bugs/suspended-node-after-outage.md) is now refused. | A recorded cost. Its mutants are still caught. |
| Scenarios `known-issue-fork-…`, `known-issue-outage-stops-time`, `forgotten-stays-forgotten` | They restart or reboot more machines, since the milder stories are mended. One now shows a wrong count where it showed `TRYAGAIN`. | Each still requires an exact output. |
| `old-disk-beside-new-disk`, `TestRecoverARangeThatHasNoReplicaLeft`, `TestANodeThatHasLostItsListOfNodesAsksForSeeds` | They await an event, still the rebalancer and pause a node, so that their stories take place. | The verdicts are unchanged. |
| `TestNoWriteAppliesTwiceWhileClocksDisagree` | It gains a reboot, since a restart no longer loses time. | Tried: 8 seeds of 40 fail, and 10 did. |
| The simulator's `Damaged`, `Machine.PutBack`, `awaitExpiry` | Only corruption excuses a stop, until a new store is begun; an old copy is not one. A late stop excuses no hold. | Stricter. |
| The simulator's audit, seeds and `forgetMounts` | Terms count within a generation. A node asks neither itself nor across a cut. No mount is forgotten on a machine that has moved and come back. | They follow the real node. New faults shift every seed's story, so `failed-seeds` replays none of its failures. |
| The simulator's last burst | [It first waits for open requests to end](bugs/seed-sends-nothing.md), or it might send nothing. | The old check was wrong. They must end, and the burst be answered, each within the old limit. |
| Chaos, `devcluster`, the bench's outage test, `inTime` | [Excuses and skips are gone](bugs/checks-that-could-not-fail.md). `inTime` repeats only a set-up, and never a verdict. | Stricter. |
| `resp`'s `fake_test.go` and `TestPipelineEqualsOneAtATime` | The server's deadline is long, and the client's is for each read and write. | The port had no deadline of its own when these were written. The package passes with the default one too. |
| `resp`'s limits | A command too large to keep is skipped at any length. Timestamps come from `pauseguard`, whose `Lag` and its test are gone. | `TestInputKeepsItsAgeHoweverTheProcessRuns` and the test of the pulse hold the same. |
| `TestWhatWaitedInTheSocketGetsNoSecondDeadline` | It counts the commands that were given time anew, where a case had timed the last reply. | Tried. It no longer bounds how long refusing takes. |
| `TestRefusedCallsLeaveNothingBehind` | Its one connection is not closed for lack of a token. | As strict: closing would free what it looks for. |
| `TestAConnectionHasFewCallsWithSmallHeaders` | Calls beyond 1,024 are refused, where those beyond 128 were held back. | Tried, with a limit too low and too high. |
| `TestRunningNodesAcceptTokensWithoutTheDirectory` | It leaves two nodes that hold a range's majority. | [The old story was a bug](bugs/removed-nodes-trust-each-other.md), and now must be refused. Tried. |
| `TestHoldsBeyondTheirMemoryAreSpilledAndNotRefused` | [As many holds, in batches of 125](bugs/holds-test-fails-under-load.md) and not 500. | The old test forbade a refusal for load that is allowed. It still allows none. |
| `TestAStoreWithLimitedCompactionsGivesSpaceBack` | It waits for Pebble's deletions. | The bound is unchanged. |
| `TestNoLeadershipGoesToADiskThatStallsOnAndOff` | It asks for the transfer when the disk looks well, and allows a tenth of the wait. | Stricter. Tried. |
| Mutants | `slow-range-loses-time` went since no scenario shows it now, and `manifest-does-not-wait-for-room` since its test ends in a panic. | A unit test fails for each. Tried. |

## Since `99f762c`

Those who attacked each later fix also judged the tests that it changed.

| Test | What changed, and why | Verdict |
|---|---|---|
| Four tests of trust in cluster time | [That mechanism is gone](bugs/unseen-suspension-trusts-token.md), and tests of vouching took their place. | Weaker at first: two bugs of six passed. Each of those now has a test. |
| `TestTheRoomNeededIsThatOfTheLargestFamily` | Removed, with [the room that it held](bugs/overwrites-fill-small-disk.md). | Nothing as strict took its place, and two bugs came of that: see [the first](bugs/no-room-for-snapshot.md), which has tests of its own. |
| `TestACopyThatWasNeverReformedIsStillKnownAfterTheClustersReform` | An expected failure became an ordinary test. | Slightly weaker at first. It now checks the copy's own address too, and is stricter. Each condition of `shunnedBy` has since been given a test. |
| Scenario `old-disk-of-only-member` | Its last story expects a wait. | Stricter about old counts, but it reverses a check of service. That is [a known issue](bugs/only-voter-restart-waits.md) with a test. |
| Scenarios `hold-after-slow-disks`, `outage-is-counted` | A read that had expected a late hold expects it expired. | As strict. Tried. |
| The expected failures for deletes in a large range, overwrites, a client that sleeps, a client that reaches no member, a full disk beside a dead link, a flood of resets and a full shared connection | They became ordinary tests, or were replaced by some. | As strict, or stricter. Tried. The flood's no longer requires that a client which is still there is closed. |
| `TestWhatComesFirstAfterAStandstillMayHaveBeenSentDuringIt` | Doubt ends with the first command, and not the first bytes. | As strict. Tried. The Redis port's part had no test, and now has. |
| `TestMetricsFeedTheAlerts` | [It had read in the five seconds before tokens were refused](bugs/outage-pages-nobody.md). | As strict, and it now requires the refusal. |
| The fixture of `replica` | It allows a snapshot to be offered to a full follower. | As strict for any other. Nothing bounded those offers at first; now the test of a full follower does. |
| `TestConnectionsAwaitingAccept`, `TestAPauseIsJudgedByTheClustersIDWindow` | Connections that waited through a pause are accepted, and closed once it is known whose they are. | As strict for an operator's calls. Tried. The second now covers streams and joins too. A peer's connection has since been given a test of its own. |
| The simulator's lasting fault | [It requires no service once earlier damage is a second fault](bugs/lasting-fault-meets-damage.md). | The old check was wrong. The excuse was used in none of 2,000 seeds, though it is a little wider than it need be. Tried. |
| Mutants `fast-leader-drops-snapshot`, `client-ignores-silence`, `leader-quiesces-on-laggard` | All three had come to survive. The first's scenario has a seed that reaches its case again. The second had become only half of its bug. The third is first caught by seed 1388, so the hunt goes on for 3,000. | As strict. Our first changes to the last two were weaker, and these are the review's. |
| `TestALateCopyOfACreationDoesNotUndoARevocation`, `TestACartsSaleBeginsOnlyIfEveryLineIsKnownLiveAndThenGoesOn` | [They could fail on busy cores](bugs/two-tests-race-their-set-up.md). | The first is as strict. Tried. A retry had made the second weaker, and is gone again; only its set-up differs. |
| Scenario `recover-frees-stranded` | The learner's answers are held until it is dead. The story had reached its case only because one voter's log had not synced the demotion, and [one more write to the directory](bugs/copy-in-originals-place.md) changed that. | As strict. It expects the same, and now holds for 60 seeds of 60. |
| Scenario `forked-copy` | It has a third story, since [stays](bugs/copy-in-originals-place.md) now keep out the second's copy too, and `seed-believes-news-of-live-nodes` had come to survive. | Stricter. |
| `TestACopyIsNotHeardAtItsOriginalsAddress` | An expected failure became an ordinary test, in which the copy has really run. | Weaker at first: it had lost the case of a seed and a copy that had seen moves. That has a test of its own again, as has what is left of the bug. |
| `TestAFollowerThatIsReplacedKeepsTheRoomThatItHasFreed` | An expected failure became an ordinary test. It had made the disk smaller to stand for a second range, which no node could prevent. Now a second range really catches up. | A fair replacement; it fails without [the kept room](bugs/freed-room-is-taken.md). |
| `TestADrainEndsThoughEveryDiskIsSlow` | Its expected failure at 1.3 s became an ordinary case, with [the fix](bugs/drain-on-stalled-disks.md). | Stricter. |
| `TestACopyIsNotHeardAtItsOriginalsAddress`, again | Its case without the directory is now an expected failure, since [the rule that met it was undone](bugs/restored-node-shunned.md). | Weaker, and a known issue. A review agrees. |
| The same, and `TestADirectoryThatWasPutBackHearsALaterFolder` | The case of a listener that has restarted went to the expected failure, since [its rule was undone too](bugs/later-backups-disowned.md). The second no longer has a range that needs the folder. The copy that dials only other copies now shows its history when it first asks, as a real one does. | The first is weaker, and a known issue. The second is stricter. A review agrees. |
| `audit/promises` | Six excuses are gone. A connection that was turned away counts as never sent, and the trial of many lagging replicas flushes often. | As strict, or stricter. |
| `TestALibrarysHabitShowsByItsNameOrItsSpelling`, `TestRedisRbIsKnownThoughItBeginsWithInfo` | A plain write after `info` has [the shorter deadline](bugs/ruby-taken-for-ioredis.md). The expected failure became an ordinary test, on a connection. | As strict, but they missed [a case](bugs/ruby-blocked-in-write.md). |
| `TestWhatAStandstillHeldUpKeepsItsAgeWhileItCrossesANarrowLink` | Its expected failure became an ordinary part, and it has [a narrower link still](bugs/backlog-on-narrower-link.md). | Stricter. |
| `TestATokenThatHasTakenEveryPlaceCanBeRevoked` | Its expected failure [became an ordinary check](bugs/admin-token-kept-out.md). An admin's token then takes the spare places too, before the certificate revokes. | Stricter. Tried. |
| `TestAnOverlongKeyGetsAnErrorThoughCallsHaveNoMemoryLeft` | Its set-up is shared with [a new test](bugs/overlong-key-closes-connection.md). It expects the same failure. | As strict. |
| The audit's reboot | It changed the first `--marks` of two, and so [rebooted nothing](bugs/audit-reboots-nothing.md). | Stricter. |
| `TestWhatBeganWithInfoHasItsTimeFromItsLastReply` | A reply that waits for the client [no longer gives a write more time](bugs/ruby-blocked-in-write.md). It had demanded the bug. | Stricter. Tried. |
| `TestWhatARefusedHandshakeHeldUpIsAsOldAsThat`, `TestWhatALibraryKeptThroughARestartIsAsOldAsThat`, `TestALockoutIsSoonOver`, `TestASteadyClientIsNotTakenForABacklogForLong` | The first two make their hour by [a standstill](bugs/lockout-forgets-pause.md), and no longer by setting fields. The third moved with the lockout. The last has a window as short as its standstill, so that it still reaches the doubt. They demand the same. | As strict. Tried. |

A scenario can stop reaching its case without a line of it changing, and then passes. Only `make mutants` shows that, so run it after any change to timing or to the draws.

`TestNoWriteAppliesTwiceThoughItsNodeSleepsAfterDistantOnes` was an expected failure, and is now an ordinary test of the same thirty seeds; a short run takes two.

`TestKindsOfError` and `TestACartsSaleBeginsOnlyIfEveryLineIsKnownLiveAndThenGoesOn` demand the same errors as before. Their fake nodes now have a window of an hour, and only the router keeps that of 4 s,
so that [a stop of the process](bugs/late-survey-makes-client-leap.md) does not make the clock leap. They passed with stops of 0.5 to 6 s, where four runs of eight had failed. An independent review has found them as strict.

These changed with [the list of pending entries](bugs/lost-refund.md). An independent review has found them as strict.

- The scenarios' `extend` now heeds its `ttl`. `known-issue-lost-refund`, and the second and third stories of `known-issue-outage-stops-time`, became ordinary stories with the same lines.
- `TestReplicasAgreeWithAModel` draws which entries a stamp calls settled and effective, where it drew names and refunds. Its model keeps every ttl of a hold, and treats entries that are older than a tenth of a window as settled.
- `TestARefundLeavesWhatAnotherEntryNeeds` gives its refunds by stamps, and also requires that the hold is not late.
- `TestASlowRangeKeepsTimeWithoutRegainingIt` was `TestASlowRangeKeepsTimeThoughItsEntriesAreTooLargeToName`. Large entries no longer keep time from being regained, so it counts regained time as lost.
- `rules.Deadline` no longer takes the old deadline, and the check of that is gone. So `TestADeadlineIsNeverEarlyAndNeverMovesBack` is now `TestADeadlineIsNeverEarlyAndShowsItsWholeTTL`.
  The model, and the mutant `extension-shortens`, hold that an extension shortens nothing.

For a while the mutant `survivor-keeps-time-to-itself` took the survivor's time out of [its vote](bugs/paused-followers-lose-time.md) as well as its recovery response.
It again takes only the response, and `outage-is-counted` has a new story in which the survivor is a learner.

`TestHoldsAndIDsCountFromTheLastReadThatMissedThem` has gained [more kinds of fault](bugs/paused-followers-lose-time.md), so its six seeds draw other stories. It loosens no check.

`TestWhatBeganWithInfoHasItsTimeFromItsLastReply` and `TestACartThatIsReservedAgainIsWholeOrReleased` have each gained a case. An independent review has found them as strict.

The simulator's Pebble [no longer flushes by itself](bugs/simulated-pebble-flushes.md).

Four mutants had come to survive, since fixes shifted the simulator's draws and timing: `fast-leader-drops-snapshot`,
`fast-follower-passes-a-change`, `leader-quiesces-on-laggard` and `needless-fetch-holds-up-writes`. Their edits and their scenarios
are unchanged. Each is now caught by a new test in the replica's package, which forces its case.

Two fixes were undone, for [lost writes](bugs/copy-outruns-proof.md) and [a double count](bugs/old-write-hurries-reads.md). Their new tests became expected failures, and one that held an exception to the first went with it. The first has since been mended.

`TestANodeIsBehindOnlyForWritesThatBeganInALapse` now requires that a node [is behind until it is first heard of](bugs/lag-hides-suspension.md), where it required the opposite. That is a lapse, so the test waits two windows before its next.
`TestALateRepeatIsKnownThoughItsNodeSleepsUnheard` repeats later, and has more cases.

`TestWhatALibraryKeptWhileANodeWithTokensWasFullIsAsOldAsThat` is now an ordinary test, with the same check. Its comment asked that a fix let no stranger have others' writes refused. [The fix does let one, and says why](bugs/full-node-holds-repeat.md).

`TestANodeThatIsJustBackWaitsForAnothersProof` and `TestANodeThatHearsMostOfItsDirectoryServesNothingWhileItDoubtsAnother` were expected to fail, and are ordinary tests now that [their bugs](bugs/copy-outruns-proof.md) are mended. The second also asks that the wait ends.

A named `ReserveCart` [sends nothing if its context has already ended](bugs/cancelled-cart-waits.md). So the two cases of `TestACartThatIsReservedAgainIsWholeOrReleased` whose context has ended now want that error, where they wanted success. They still allow no release.
`TestACartsReleasesAndSalesWaitOutAnOverload` lets [a sale's claim](bugs/failed-reserve-meets-sale.md) pass, so that its refusals still meet the commit.
The two tests of open bugs in carts are ordinary ones now. Their fake goes by the real rules, and they check the counts.
`TestANamedCartThatIsCancelledFailsAndIsReleased` is gone, since what it demanded [split sales](bugs/cart-claims-did-harm.md). `TestACancelledRepeatReleasesNothing` demands the opposite.

The tests of package certs now shake hands through `certs.Server`, as every port does, since that [judges a client's certificate](bugs/foreign-certificate-bars-token.md). Their checks are the same.

The story of a hold that takes effect during a stall has moved from `known-issue-outage-stops-time` to `only-what-waited-is-postponed`, since it is mended. It is otherwise unchanged.

The scenarios no longer catch `no-witness-needed`, `one-witness-is-enough`, `a-majority-of-witnesses-is-enough` and `only-restarts-are-doubted`. [What was heard of the clocks](bugs/lag-hides-suspension.md) now stops those copies too.
Their edits and the scenarios are unchanged. Each is caught by `TestAClockLeapsForANodeThatReturnsUnlessEnoughWitnessesAnswer`.

`TestACartThatIsReservedAgainIsWholeOrReleased` wanted a repeat of a sold cart to succeed though one reserve was unanswered. [That was a wrong answer](bugs/changed-repeat-succeeds.md). The case now wants `ErrPartlySold`, still with no release, and a new one wants success when all are answered.
An independent review found that as strict, and the earlier changes to the tests of carts sound.

## Since `0ee2d1f`

An independent review read every change since then to a test that already existed. It put in fifteen bugs, of which the tests caught fourteen, and ran the seven mutants that are new or changed.

| Test | What changed | Verdict |
|---|---|---|
| The tests of package certs | They shake hands through `certs.Server`. | As strict, and nearer to a real port. Tried, with five bugs. |
| `TestWhatALibraryKeptWhileANodeWithTokensWasFullIsAsOldAsThat` | An expected failure became an ordinary test. | As strict. Tried. What its comment asked was never checked, and is given up: [Security](../docs/security.md#what-this-does-not-protect-against) says so. |
| The four mutants of witnesses | A unit test catches them, where scenarios did. | Each is caught, though that test checks the leap and not a count. With no leap at all, `TestNoWriteAppliesTwiceThoughItsClientSleepsWithAMember` fails too. |
| Mutant `distant-nodes-trusted` | Its edit follows a field that was merged with another. | The same bug, and still caught. |
| `TestANodeIsBehindOnlyForWritesThatBeganInALapse` | A node is behind until it is first heard of. | The old case was the bug. The others are as strict. Tried. |
| `TestALateRepeatIsKnownThoughItsNodeSleepsUnheard`, `TestNoWriteAppliesTwiceThoughItsNodeRestartsAndSleeps` | They are ordinary tests. The first repeats later, in four cases. | Stricter. The first was tried. |
| The two tests of a node that is just back, and the story that moved to `only-what-waited-is-postponed` | They are ordinary tests. | As strict, or stricter. The one of a node that hears most of its directory was tried. |
| `TestADiskErrorInSyncingTheFolderIsNoPanic` | It is an ordinary test, and requires that the node stops with the disk's error. | Stricter. Tried. |
| `TestRecoverCarvesFirstAndReformsTheDirectoryLast` | It requires the new order. | As strict. Tried, with the old order and with no ids drawn. |
| `TestACartIsSoldWholeThoughAnEarlierReserveIsStillFailing` | It wants the sale to sell nothing and say `ErrReleased`. As an expected failure it had wanted every line sold. | It holds the promise, which is all lines or none, and it now checks the counts. Tried. |
| `TestACartThatIsReservedAgainIsWholeOrReleased`, `TestARefusedRepeatOfASoldCartReleasesTheLineThatItAdded` | See above. | As strict. No case allows a release that it forbade. |
| `TestACartsReleasesAndSalesWaitOutAnOverload` | It lets a sale's claim pass. | As strict for commits. Tried. No test of carts fails if the claim itself gives up under an overload, which was the fifteenth bug. Such a sale would sell nothing. |
| The model of `audit/promises` | An addition that overflows must be `ERR`. | Stricter, with a doctored record. |

`TestAFullFollowerTakesASnapshotOnlyIfItsRangeNeedsIt` has a disk and rows three times as large, since [a small disk now keeps all of its room for the ends of holds](bugs/full-follower-refuses-needed-snapshot.md). Its checks are the same.

`TestMessagesArriveWholeAndInOrder` [no longer runs its sender's watchdog](bugs/transport-test-starves.md). `TestRecoverCarvesFirstAndReformsTheDirectoryLast` at first missed carvings that overlapped reforms, as another review found, and now does not.

The simulator [no longer delivers a message that has had no handshake](bugs/simulator-skips-handshake.md).
`TestAnOutageExcusesNoHoldAtTheAudit`, and the check for leaks that ends each test of the Redis port, [no longer race](bugs/two-more-tests-race.md).

## The deadline rule, the planned stop and the importer

An independent review checked each test that the deadline rule, the planned stop and the importer changed. "Caught" means that a bug was put in and the test failed. Other verdicts are by reading.

| Old test | Verdict | What holds it now |
|---|---|---|
| `TestALibrarysHabitShows…`, `TestRedisRbIsKnown…`, `TestAWriteThatIsSpeltAsByRedisRb…`, `TestALibraryThatGaveItsName…` | As strict under the new rule. Leaving out conditional `SET`s was caught. | `TestOnlyAWriteThatAResendWouldDouble…` |
| `TestWhatBeganWithInfo…`, `TestAVeryLongPipeline…` | Stricter. Letting a reply renew the deadline was caught. | `TestNothingRenewsTheDeadline…` |
| `TestAPauseAfterInfoDoesNotHideAWrite` | As strict for its 50 ms. The product is weaker: 250 ms, where it allowed 0.8 or 2.5 s. It also counted the node's own delay as a pause, which is mended. | `TestAPauseInALibrarysPipeline…`; new: `TestTheNodesOwnDelay…` |
| `TestAWriteCountsForAsLongAsItsPipelineKeepsComing` | **Was weaker.** Cutting the 5 s to 0.5 s, where a write enters the pipeline, passed its replacement. | Restored on a socket; caught |
| `TestHowABacklogIsDated`: a backlog goes on through a dry moment | **Dropped, and its bug had returned.** Mended. | New: `TestAHurriedPipelineKeepsItsDeadlineWhileItsSocketRefills` |
| `TestHowABacklogIsDated`: the rest | As strict. Renewing an overdue hurried backlog was caught. The case of a named library rightly went. | The same |
| `TestOneDeadlineRunsThroughEveryQueue` | As strict; a renewed deadline was caught. But its unchanged case "after a slowed read" passes with `wouldOutstay` turned off. | New: `TestAnIncrementIsNotBegunBehindAReadThatHasLonger`; caught |
| `TestAStoppingPortWaitsForThePipelineThatIsStillComing` | Ignoring half a command was caught. **But its `TRYAGAIN` was what made a cut harmless, and nothing replaced that, so a double had returned.** Mended. | New: `TestAStoppingPortClosesBetweenTwoPipelines`; two bugs caught |
| `TestAStoppingPortWaitsForALongPipeline…` | As strict for `INCR`. Pipelines of `SET`s or stock commands are no longer waited for through a pause. | The same |
| `TestGoRedisIsAnsweredInTime…` (two; not on the list of changes) | The same 16,384 commands, by another constant. | The same |
| `TestAPipelineIsReadToItsEnd…` | As strict: it still finds a jam, and now needs the last `ECHO` in every case. | The same |
| `TestAPipelineThatOnlyReads…`, `TestAnOldWriteDoesNotHurry…` | Their waits grew from 0.1 to 0.5 s, and from 1.5 to 5 s. That is a real cost: slow reads soon after an answered `INCR` are refused. The manual says so. | The same |
| `TestAPipelineThatMayBeIorediss…`, `TestASharedConnectionWhoseCallers…` | Stricter, since they were expected to fail. | `TestAPipelineThatIsSafeToRepeat…`; the same |
| Three end-to-end tests of a repeated import | As strict: they need a failure with the same words, and their other checks stand. | The same |
| `TestBadLineIsReportedByNumber`, `TestPiecesOfAnySizeReadAlike`, `TestQuotedKeyKeepsItsLineEnds` | The same assertions, with exact keys. | For the default: `TestADoubtfulFileIsRefused…`, `TestLineEndsAndNotes…` |
| The script for small calls that pin large messages | Still held. Leaving pinned messages out of the account was caught. | `TestAMessageIsClaimedForAsLongAsACallLiesInIt` |

Not checked here: the tests of stamps and gates (`lockout_test.go`, `limits_test.go`, `window_test.go`, `TestOnlyTheFirstCommandsAfterAStandstill…`), and the changes to the audit's scripts.

## The last mends

A second independent review read these changes. It did not run them against planted bugs.

| Test | Verdict |
|---|---|
| `TestHAProxyTakesItsConnectionsFromANodeThatHasFailed` | Stricter: it now knows which connections must fail, where any one of three would do. |
| `TestAPauseInALibrarysPipelineDoesNotHideItsWrite` | As strict for 250 ms. It stages again only by its own clock, before it reads a reply, and fails if it never can. It takes that limit from the product, but one of 50 ms or less still fails it. |
| `TestRowsAreSortedAndRepeatsFound`, `TestADoubtfulFileIsRefused…` | As strict under the new rule, that a key on two rows is refused. Both lines are still checked. |
| `TestKeysOfEveryShapeAreSorted` | As strict for sorting. It no longer meets repeats of awkward keys, which are now refused. |
| `TestACartCanBeSoldAsASmallerOne` | Stricter: the same sixteen cases, and eight more. |
| The mutants `extension-leaves-indexed-row` and `swap-leaves-indexed-row` | The code that they broke is gone. `write-leaves-row-unsettled` breaks the rule that replaced it. |
| `TestTheFirstNewEntryDropsWhatOnlyOldEntriesNeed…` | As strict for rows and ids. It checks the kind of the names that the tree of carts gains, but not which keys they list. |
| The simulator's seeds, with a reader of the feed | The old failed seeds are now other runs, so they no longer show that their bugs stay mended. |
| `TestRetailByGRPCAndUnderACheckoutsToken` | As strict for tokens. **But its new connections avoid [an open bug](bugs/unknown-write-bars-key-on-full-disks.md)**, and that bug's test has only the way in by full disks. |

## With the redesigned path

Three independent reviews read these. [That of the hot path](review-of-the-hot-path.md#the-tests-that-were-changed) has the core's. Tests that are as strict as before are left out.

| Test | Verdict |
|---|---|
| `TestFewBusyConnectionsAreAheadOfRaft` | It had been loosened, since nothing held the bound of 1 ms that replaced it. A new test does. Tried. |
| `TestAFloodOfResetCalls…` | **Looser:** it allows 1,024 calls, where it allowed 256. |
| `TestOnlyAConnectionThatNeverCalls…` | **Looser:** a connection idles for 3 s, and not 20 minutes. The server has no timer for idle connections. |
| `TestIDsAreMerged…` | Looser, and only about speed. |
| `TestAStoppingPortCloses…` | Looser only when the client has measured a pause of its own. Sound. |
| `TestBatch` | It runs up to 600 seeds if the first 200 miss a rare event, so an event can become three times rarer unnoticed. Seeds 1 to 200 missed two at once, which chance hardly explains. 800 others reached `run-harmed` 18 times and `cart-step-too-old` 10. It is [strict again](#testbatch-is-strict-again). |
| The two tests of a write in doubt | Each had come to accept the other's status. Mended. |
| `TestARevocationIsConfirmed…`, `TestALookUpNeverGoesBack…`, the overlong key, and the feed on real processes | Stricter. |

## With joint consensus, merges and upgrades

An independent review read the diff of every test, scenario, check and mutant that these changed. Those that are as strict as before are left out.

| Test | Verdict |
|---|---|
| Two mutants | They [did not compile](bugs/mutants-that-did-not-compile.md). Mended. |
| `recover-at-once` | The loser's error is luck, but any failure had come to count as "carried out no plan". The survivors must now also share one lineage. On 1 seed of 30 the second operator won, with a plan that gave up a node which the first had just restarted. It said so, and lost nothing. |
| `TestAnUntouchedHoldsExpiryReachesTheFeedInTime` | Holds made after the first survey had replaced those made before it. It now has both. |
| The test of raft's own check on changes of members | That check is off, and no mutant showed that ours is tested. `two-changes-at-once` does. |
| `joint-needs-both-majorities`, and `or=` in `cart-waits-for-silent-line` | The old ones were wrong: each refused a right answer. Seven of their mutants were tried, and are still caught. |
| The feed reader's excuse for `TRIMMED`; the audit's for a staging clone | The same conditions, now seen whenever they hold. Sound. |
| `TestAFullFollowerKeepsItsStateWhileNoMajorityWorksWithoutIt` | **Looser:** it drops the offers from before the other follower died. Such an offer can still have a state erased, which the leader then restores. |
| `rebuilt-disks-taken-away` | **Asks less** than the known issue did: nodes that cannot see their mounts must wait. Its twin shows why. |
| The four of `fullsize` | Their followers now always install saves. Followers that only execute meet those failures in the scenarios alone. |

These came after that review. `round-of-an-old-incarnation` had stopped catching its mutant, and is now told on a second seed as well. Two of the bench's own tests failed on a
starved machine: one is now bounded by its commands and not its trials, and the other no longer needs its script to begin within 50 ms.

An independent review found those two tests of the bench slightly **looser**. It said the same of the mutants `holds-lost-in-split` and `held-recount`,
which had been handed to unit tests when 300 seeds no longer met them. All four were then mended, and so was one more.

| Test | What had been lost | Now |
|---|---|---|
| The bench's doctored stores | On a starved machine the ledger got up to 100 audits, where it had ten. | Ten audits, with 3,000 commands before each, however many trials those take. |
| `TestASaleMultiplies…` | Its script no longer called `Stages.Begin`, which nothing else tested. | It calls it, and is excused only if it has measured that it was late. `TestAStageBeginsAtAWholeSecondOfItsTrial` tests `Begin` in virtual time. |
| `holds-lost-in-split` | No whole cluster had to show it. | Scenario `holds-of-an-idle-child`: after a power cut, the hold outlasts its ttl. Seven seeds of seven catch it. A hold of 3 s did not. |
| `held-recount` | Likewise. | Scenario [`recount-beside-an-expiry`](bugs/held-recount.md). |
| `stop-cuts-busy-pipeline` | It once escaped under load. Its test excuses a client that the machine has paused. | That test stays, and a second one holds the clock. |

## Before the release

An independent review read each change from `d5ea168d` to `4c7d79fe`, and ran nothing. Tests that are new, or only gained cases, are left out.

| Test | Verdict |
|---|---|
| The simulator's watchdog | **Looser:** a seed gets five minutes of processor time, where it had two by the wall clock. One that is stuck in a system call is never stopped. Loops still fail, and deadlocks fail sooner. |
| The simulator's operator | **Looser:** it ends [one more kind of wait](bugs/two-seeds-stay-recovering.md), and seed 1969 passed only by that. |
| `TestSeedsThatStayRecovering`, deleted | Two scenarios hold what was mended. **Looser** for the wait that remains, which no test now expects to fail. |
| The audit's `many-holds` | **Looser, rightly:** the old check refused an answer that a repeated reserve may get. `EXPIRED` passes only after the whole ttl, and the hold must stay gone. It does not ask whether there was a repeat. |
| Scenario `stranded-replica-passes-merge-on` | **Looser** than its first version: the write after the heal had 3 s, and now has the usual minute, after a wait for a leader. A stalled snapshot makes the story itself surer. |
| Mutants `restore-ignores-leaps` and `leap-is-not-recorded` | They went with their code. Two that hide splits replace them, and are as strict. |
| `TestEveryKeyIsRestoredAsItWasAcrossMerges` | Stricter: the restore is no longer handed the boundaries. |
| `TestDialCrossesANarrowLink…` | Stricter: its ranges now reach the client. |
| The search for a mutant's catcher | A catcher must still fail with the bug and pass without it. But a seed that fails without any mutant is now only a warning, and some mutants get 100 more random histories. |
| `TestOnlyAFolderThatIsOutnumbered…`, `fall-back-outvotes-its-witness`, and the mutants whose code moved | As strict. |
| The five mends in the table above | As they say. |

Afterwards the stranded replica's story got its three seconds back, and `fall-back-leads-the-directory` a line that is expected to fail while the wait remains.

`TestAnIncrementCountsTwiceOnlyIf…` then failed on a loaded machine, with a count of 1,256 for 1,000 confirmed. Its wiretap looked for `UNKNOWN` without the leading minus, and so had counted none.
With that mended, the same count came twice in 24 runs, each time with exactly 256 replies of `UNKNOWN`.

## With format 10

Of the changes before the release, the simulator's looser watchdog and operator did not land.

| Test | Change |
|---|---|
| Scenario `old-disk-new-members` | It stalls the rebalancers, one of which took back the learner that the story adds by hand. |
| Scenario `upgrade-leader-has-not-switched` | It sends two writes 20 ms apart, since it asks for their order. |
| Two tests that failed on starved cores | [See their page](bugs/two-tests-fail-on-starved-cores.md). |
| Scenarios `recover-meets-members-after-*` | They run 30 s longer before the freeze, since `recover` now watches for that long. |
| Scenario `clones-come-home` | A clone that cannot be told from a last witness must keep its data and serve nothing. It was required to set itself aside. |
| `TestProposals`, and two tests of `recover` on real processes | They required keys to be emptied beside an empty folder. They require a refusal, and then give the flag. |
| `TestOnlyAFolderThatIsOutnumbered…`, and three more stories of `clones-come-home` | They required a folder to yield to bystanders, which lost writes. |
| Three tests of a restore's time | They assert which changes are kept, since there is no single logical cut. |
| Tests that awaited `save-installed`, and two mutants | They went with the installing of saves, as did the story that expected a damaged leader to be believed. |
| `TestMovingSalesLeaveNoRangesBehind` | It takes its two counts at one moment. |
| Three tests of Redis pipelines | They required a jam behind `AUTH`, or took `SET` and `DEL` for safe to repeat. |
| The model of `apply` | A load's status is that of its first row. |
| `TestMessagesArriveWholeAndInOrder` | [Its limit measured the machine](bugs/transport-test-starves.md). A stall now has three minutes, not 20 s. |
| `TestANodeWithDamagedOrMissingRunsIsRebuilt` | After flipped bits it requires that nothing is set aside. |

Independent reviews read most of these, and found them as strict but for the following.

- The two checkers of carts accept a sale that found no cart both when it stays refused and when it does not. The audit excuses a cart that "may stay held", which more calls now say.
- `FuzzExportedKey` excuses any space at a key's end. `TestWaitingCommandsKeepNoMoreThanTheyHaveClaimed` has a wait without a limit of its own.
- A slow pipeline of `SET`s is no longer required to be served whole. No scenario now has a wrong row on which three replicas agree.
- The mutant `old-folder-replaces-its-witness` removes two guards at once.

The first of those has since been mended, and so has the flood of reset calls. Independent reviews then read the later changes, and found them as strict but for these.

| Test | How it asks less |
|---|---|
| The simulator's minute | It grows by 198 s if a waiting node's only keeper is stopped or emptied. Ranges that await no excuse keep the minute. |
| The simulator's operator | It confirms giving up an emptied node again, and empties a node that learns late that it was given up. |
| Scenario `only-replica-moves` | A lone node needs `larch recover` again, as in d5ea168d. Its move now follows a planned stop, and it takes the wait of an unheard node for right. |
| Scenario `recover-completes-a-sale` | Its id window is an hour. |
| `TestAnyFlippedBitOfTheManifest…` | A missing table now counts as corruption. |
| `TestADeadlineIsNeverEarlyAndShowsItsWholeTTL` | In format 10 a hold may be 0.01% late. |
| `TestAMadeUpHoldShowsOnly…` | It covers only made-up holds. The server hides other names. |

The scripts in `audit/staged` replace seven that reached no verdict. Five were seen to fail on a mutant or an old build. `repeat-behind-full-socket` fails on the old build, but passes on this one
with its guards removed. `small-calls-pin-large-messages` survived the one mutant that was tried. `recover-then-heal-erases-range` now lets an operator cancel the recovery.

Independent reviews read the changes after `8ba88c06` too, and found them as strict or stricter but for these.

| Test | How it asks less |
|---|---|
| The Redis port's tests of deadlines | They run [in virtual time](bugs/timing-tests-starve.md), and no longer check real speed. |
| `TestALargeValueCrossesANarrowLinkOnce` | Its 30 s are by the link's clock, and it has five minutes of real time. The fake node answers probes. |
| `ExampleClient_GoAll` | It repeats what an overloaded node turns away, which had failed it on a crowded machine. Another test holds `GoAll` to its answers. |
| `TestTheSkewIsReadFromEveryNode`, and the cutoff of the last release's backups | Clocks that were not measured are taken to agree. That [trades one fault for a rarer one](bugs/restore-cuts-ranges-out-of-order.md). |
| `TestWhichDeadlinesOutlastARestore` | It calls the range's rule, and no longer the restore's code. |
| Scenario `fall-back-leads-the-directory` | It needs no operator, but allows 30 s more for the repair. |
| Three mutants | Each also removes a newer guard that hid it: `cart-forgotten-line-sells-again`, `recovery-response-hides-new-member` and `witness-cannot-publish`. |
| `TestPipelinesOfSetsDoNotEachWaitForASlowLink`, `TestOneLargeReadLeavesALoadItsTime` | Their fixes let a resend apply twice, and were undone. The first is now the expected failure `TestAPipelineOfSetsIsServedAtOnce`, and the second is expected to fail too. |
| `TestRandomHistories` | It empties no folder while any member lists another address for its machine, since a simulated machine cannot join under a new id. That leaves out an emptied node after a clone has come home. |
| The simulator's operator | After an abandoned plan, it empties the nodes that had entered it. It also empties nodes that a later freeze has left out. |
| `TestEachMixedPipelineHasAsLongAsTheFirst` | Its pipelines take 0.7 s, and not 1.5. It no longer catches the bug for which it was written, whose code is gone. |
| `TestAnIncrementCountsTwiceOnlyIfALibrarySentItTwice` | It can pass with every increment refused. |

## TestBatch is strict again

Seeds 1 to 200 must again reach every rare event. These are the seeds from 1 to 1,000 that reach each of the rarest.

| Event | 950f4fe | d5ea168d | Before the aims | With them |
|---|--:|--:|--:|--:|
| `cart-step-too-old` | | 18 | 11 | 71 |
| `holds-postponed` | | 45 | 20 | 120 |
| `run-harmed` | 29 | 18 | 23 | 66 |
| `stale-refused` | 324 | 36 | 24 | 67 |
| `build-refused` | | 43 | 42 | 65 |
| `save-late` | | 65 | 53 | 55 |

So the reach had shrunk for `holds-postponed` and `stale-refused`, though 950f4fe refused stale writes by other rules. The other differences are within chance.
At those rates about one batch in seven missed an event. [Faults that aim at the first five](../internal/harness/sim/aims.go) are now added to fixed shares of the seeds,
whose other faults stay. Of the seeds that had no harmed disk, one in eleven gains a harmed run, and so loses the hasty recoveries and forgotten mounts that harm rules out.
By these rates, a change that draws every seed anew fails the test by chance less than once in 10,000 times.

Two aims failed: a partition of 11 s, with or without frozen clocks, seldom caught a cart between two steps, and frozen clocks among the other faults seldom met a merge.
An independent review found the test stricter. But in those seeds the operator also confirms a recovery without checking that it loses nothing, even if no run came to be harmed.

## With format 11

The tables are the authors' own accounts. [An independent review](#the-verdicts-on-format-11) has judged most of them, and a second the Redis port's and the imports'.

### Carts

| Test | Change, and why |
|---|---|
| The Go client's tests of `ReserveCart` and its kin | Deleted with [that API](bugs/go-refused-commit-sells-on-repeat.md). `TestTheCartsOfTheFormerAPICanBeEndedButNotBegun` covers what it has stored. |
| The shoppers, the model in `check`, and the recorder | They make no carts with `#hold=` in their names, so `judgeHolds` is deleted. |
| Mutant `cart-hold-serves-two-carts` | Deleted, as a duplicate of `cart-ignores-taken-hold`. |
| Scenarios `recover-sells-once` and `recover-completes-a-sale` | They expect `STALE` where [the record has lost a sale](carts-in-doubt.md). The story of format 10 is kept. |
| `known-issue-recover-loses-part-of-a-sale` | Now `recover-names-a-half-made-sale`, and passes. |
| `TestKnownIssueACreditThatIsUndecidedRefusesANewValue` | Now `TestANewValueBesideAnUndecidedCreditIsToldToTryAgain`, and passes. |
| `check.Carts`, in the simulator and in `larch chaos` | **Looser.** It allows `STALE` for a cart, but only once the operator has confirmed a recovery that admits a possible loss, and only if the cart then sells nothing. Seeds 42 and 207 showed the need. |

### The Redis port

**Deleted or renamed in internal/server/resp**, since they tested the recognising of resends, holds, hurried deadlines, the dating of backlogs or a stop's silences, which are no longer promised:

`TestAClientThatHangsUpWhileRepliesFlowHasGivenUp`, `TestACommandThatChangesTheSessionJamsNoPipeline`, `TestACopyOfAWriteWhoseClientGaveUpIsNotApplied`,
`TestACopyThatIsCutShortLeavesTheNextOneKnown`, `TestACopyThatIsRefusedIsStillUnknown`, `TestADeafClientsPipelineHasASecondTimeoutOnceAllOfItHasCome`,
`TestAFlowIsEitherSlowedOrHasPlainWritesApplied`, `TestAHangUpThatTheNodeFindsOnWakingEndsNoLoad`, `TestAHurriedPipelineKeepsItsDeadlineWhileItsSocketRefills`,
`TestAJammedPipelineOfSetsGetsTurnsInWhichToBeFoundDeaf`, `TestALibrarysPipelineWithASetIsServedHoweverLongItTakes`, `TestALoadIsServedThoughItsEndComesLate`,
`TestALoadThatHasQuitHasNotGivenUp`, `TestALoadThatIsRunAgainIsNoCopy`, `TestALongLoadOfIncrementsIsServedIfItEndsAsNoLibrarysDoes`,
`TestALongPipelineOfIncrementsIsBegunIfItCanBeTimely`, `TestALongPipelineOfIncrementsIsNotBegunHoweverLongItsClientWaits`,
`TestALongSlowPipelineOfSetsIsServedOnlyIfItsClientOutwaitsEveryLibrary`, `TestAPauseInALibrarysPipelineDoesNotHideItsWrite`,
`TestAPipedLoadIsServedWhateverItReads`, `TestAPipelineIsNoLoadThoughItsLibraryHangsUpAtOnce`, `TestAPipelineIsNotBegunIfAShortTimeoutEndsDuringItsHold`,
`TestAPipelineIsReadOnHoweverLongItTakesToSend`, `TestAPipelineIsReadToItsEndThoughItsRepliesFindNoRoom`, `TestAPipelineOfSetsIsServedAtOnce`,
`TestAPipelineThatIsSafeToRepeatIsSlowedAndNotRefused`, `TestAPipelineThatIsTooSlowForItsIncrementHasNoSetBegun`,
`TestAPipelineThatOnlyReadsIsSlowedAndNotRefused`, `TestAPipelineThatWasReadAheadLeavesTimeToRefuseItsRest`,
`TestAPipelineWhoseRepliesFindNoRoomIsReadOnAfterAPause`, `TestAPlainWriteWhoseReplyIsLostAppliesOnce`, `TestAProgramThatIsInterruptedAndRunAgainSendsNoCopy`,
`TestAReaderWaitsInAQueueForMemoryThatMovesUnlessItHasWritten`, `TestARefusedLoadIsNotFlooded`, `TestASetIsNotAppliedIfItsPipelineIsAbandoned`,
`TestASlowLoadIsServedThoughItEndsWithAHalfClose`, `TestASlowPipelineOfSetsIsAnsweredAsItComes`, `TestASlowPipelineThatFitsTheSocketsIsNotTakenForALoad`,
`TestAStoppingPortAwaitsAPauseWhileItKeepsTheLastReplies`, `TestAStoppingPortBeginsNoWriteOfAPipelineThatItWillCut`,
`TestAStoppingPortClosesBetweenTwoPipelines`, `TestAStoppingPortLingersForAClientThatHasJustWritten`,
`TestAStoppingPortWaitsForALongPipelineThatPausesBetweenCommands`, `TestAWriteCountsForAsLongAsItsPipelineKeepsComing`,
`TestAWriteHurriesWhatFollowsItHoweverLateThatIsNoticed`, `TestAWriteIsNoCopyOfOneWhoseClientWaitsOrWasAnswered`,
`TestAWriteIsNotAppliedIfItsClientStallsBehindIt`, `TestAWriteIsNotBegunAfterItsClientHasGivenUp`,
`TestAnEndlessPipelineOfSetsIsRefusedOnlyIfItsClientDoesNotRead`, `TestAnIncrementAtTheEndOfASlowPipelineIsRefused`,
`TestAnIncrementIsAppliedOnceItsPipelineHasCome`, `TestAnIncrementIsNotAppliedIfItsPipelineIsAbandoned`, `TestAnIncrementIsNotBegunBehindAReadThatHasLonger`,
`TestAnIncrementIsRefusedIfItsPipelineIsTooLongOrTooSlow`, `TestAnOldWriteDoesNotHurryTheReadsOfABusyConnection`, `TestEachMixedPipelineHasAsLongAsTheFirst`,
`TestForHowLongAWriteHurriesItsConnection`, `TestGoRedisIsAnsweredInTimeHoweverLongItsPipeline`, `TestGoRedisIsAnsweredInTimeThoughItGivesNoName`,
`TestHowABacklogIsDated`, `TestLargeReadsBehindAnIncrementAreRefusedWhileTheirRepliesLag`, `TestNothingRenewsTheDeadlineOfAHurriedPipeline`,
`TestOneFeedDoesNotKeepALibrarysSetsWaiting`, `TestOneLargeReadLeavesALoadItsTime`, `TestOnlyAWriteThatAResendWouldDoubleIsHurriedWhoeverSendsIt`,
`TestPiecesThatBuffersHaveCutDoNotEndAFlow`, `TestProgressDoesNotRenewTheDeadlineOfAPipelineThatOverwrites`,
`TestReadsBeforeTheFirstWriteDoNotHideTheWaitInTheSocket`, `TestReadsThatWaitedInTheSocketDoNotAgeTheNextWrite`, `TestRepliesDoNotRenewAHurriedPipeline`,
`TestSlowRequestsThatWereAwaitedAreNotOneSlowPipeline`, `TestTheNodesOwnDelayDoesNotMakeAHalfCloseLate`, `TestTheNodesOwnDelayIsNotTakenForItsClientsPause`,
`TestTheWaitInAPausedNodesSocketCountsTowardsGivingUp`, `TestTheWaitInAPausedNodesSocketCountsTowardsTheDeadline`,
`TestWhatIsCountedAsRefusedHasChangedNothingAndHasAnEnd`.

**What replaces them**

| Old | New |
|---|---|
| Recognised copies, abandoned pipelines (attempts, hold, flow, resend tests) | e2e `TestNoCountIsWrongThoughLibrariesResend` (go-redis and redis-py, kills and pauses; fails unless the library is seen to resend), `TestPlainCountersAreRefusedUnlessTheNodeAllowsThem`, `TestAPipelineThatIsRunAgainIsServed` |
| Loads and expected failures on long pipelines | `TestALongPipelineIsSlowedAndNotRefusedWhateverItWrites`, `TestAPipelineIsBegunAsItArrives`, `TestASlowLoadThatEndsWithAHalfCloseIsServed` |
| Replies that find no room, jams, session changes | unread_test.go |
| `TestAStoppingPortLingersForAClientThatHasJustWritten` | `TestAStoppingPortLingersForAClientThatHasJustBeenAnswered`; the linger is 1 s, and was 2.5 s |
| `TestAStoppingPortClosesBetweenTwoPipelines` and the two on pauses | None: a stop no longer waits for a pipeline's end |

**Changed, and weaker**

- `TestOneDeadlineRunsThroughEveryQueue`: the case "slow listings" is gone, and "one key" and "after a slowed read" no longer expect a moving pipeline to be refused. "memory for a value" and "memory for a reply" have one starved command, not two: the second has a deadline of its own (it was behind a full socket; or its connection is no longer hurried).
- `TestWhatWaitedInTheSocketGetsNoSecondDeadline`: 5,096 commands, not 32,768. What waits on the client's machine now has its own deadline. It also counts calls made exactly at the deadline; it could not fail before.
- `TestAReaderWaitsInAQueueForMemoryThatMoves`: a writer is now served too.
- `TestTheDeadlineEndsBeforeGoRedisGivesUp`: the half on redis-rb's second is gone.

**Changed in form only**

- `TestHandshakes` expects a verbatim `INFO` under RESP3. `TestAStrangerHasOnlyItsAllowance` calls `enter`. The package's servers have PlainCounters on. Two tests of stops moved to drain_test.go.
- e2e: five tests that send `INCR` start nodes with `--plain-counters` (balancer, once, resend, commands, input). The SIGHUP test sends `STOCK.ADD`. `TestAWaitForEventsEndsForAnIncrementBehindIt` is `...ForAPlainWriteBehindIt`, with a `SET`.
- Mutants: four of deleted code are gone, one is renamed, and six are new.

### Imports

| Test | Change and reason |
|---|---|
| bulk: `TestKnownIssueADateThatIsAlsoACommonCodeBecomesAKey`, `TestKnownIssueATitleThatReadsAsARowBecomesAKey`, `TestADateIsRefusedWhereTheClusterHasItsCode`, `TestAWordlikeDateIsRefusedExceptInAnExport` | Deleted with the guesses. `TestADamagedCodeOrATitleBecomesNoKey` refuses such keys as unknown. |
| bulk: `TestAKeyThatIsProbablyAnAccidentIsRefused`, `TestADoubtfulFileIsRefusedWithItsLineAndCause` | Other languages' dates are dropped, and samples of them moved to that test. Two rows without a key are dropped: see `TestARowWithoutAKeyIsLeftOutAndNamed`. |
| bulk: `TestAKeyThatAnyCodePageHasSpoiledIsRefused` | Now `TestAKeyThatWindows1252HasSpoiledIsRefused`: one code page, without the Polish and Hebrew samples. The others are caught as unknown keys. |
| bulk: `TestBadLineIsReportedByNumber` | `,1` and `k,-1` are now sound, and became `,x` and `k,--1`. |
| bulk: `TestLineEndsAndNotesDoNotDependOnWherePiecesEnd` | Compares every noted line, where it compared the count and the first. |
| bulk: `TestARerunWhoseRecordARecoveryHasLostUndoesNoSale`, `TestAgainSetsEveryRowOfAnImportThatBeganBeforeARecovery`, `TestKnownIssueAnImportCannotFinishWhereARecoveryMayHaveLostWrites` | An import from before a lossy recovery now gets `ErrBeganBeforeLoss`, where it went on or was skipped. The refusals must now leave the records unchanged too. |
| bulk: the helpers `importAll`, `importNaming` and `killedRun`, and two dry runs | They may create keys. |
| apply: `TestKnownIssueFormat9TellsAnImportOfNoLoss` | Replaced by `TestALoadCheckNamesMissingRowsAndTellsOfALoss`, and on real processes by `TestARerunUndoesNoSaleAfterARecoveryOfFormat9`. |
| e2e: `TestADryRunCountsChangesAndMakesNone`, `TestNightlyImportsAddNoRanges`, `TestUndoKeepsTheSalesSince`, `TestACursorIsTrimmedByAFirstImportAndByNoHistory`, `TestWriteTokenImportsWithinItsPrefix`, `TestATokenWithAPrefixGoesOnWithAnUnfinishedStockTake` | `--create` is added where the file has new keys. |

### Exports and restores

- `TestARestoreGivesNoCartTheReceiptsOfAnEarlierOne`: it set Meta.Forgotten by hand, which records nothing. It now forgets by real ticks, across a merge, in formats 10 and 11, and demands exactly the source's count of receipts. The case that was expected to fail is asserted for format 11 only: format 10 cannot show it, and there it equals a longer memory. One case is new.
- `TestKnownIssueFormat9RestoresTheHalvesOfALateSplitWithOneClock` is now `TestFormat9RestoresTheHalvesOfAnUnrecordedSplitWithTheirOwnClocks`: same body, must pass.
- Deleted `TestKnownIssueACutoffOfTheLastReleasesBackupTrustsWrongClocks` and `TestACutoffOfTheLastReleasesBackupKeepsWhatWasConfirmedBesideAFarNode`. They gave one input opposite demands. That input is now refused: `TestFormat9NeverRestoresACallersSecondWriteWithoutItsFirst`.
- archive's `newSource` runs the latest format, not 10. Four test helpers follow the new signature of `OpenHistory`, and four feed mutants follow its text.

### Copies, recoveries and tokens

| Test | Change | Why |
|---|---|---|
| Scenarios `recover-refuses-outdated-copy`, `recover-refuses-unchecked-copy` | Deleted | The refusals are gone: every such copy is recovered only with the loss admitted. `only-replica-moves` checks that. |
| Scenario `only-replica-moves` | Rewritten | A copy no longer serves on `--moved`. It now requires the wait, the question, and that the original freezes. |
| `known-issue-refused-copy-locks-out-original` | Now the first case of `only-replica-copy-leaves-original-alone`, and passes | Mended |
| `known-issue-offer-waits-for-a-witness`, `known-issue-crash-after-move-needs-recover` | Now cases of `only-replica-moves`, and pass | Mended; the crash now follows a recovery, since no move serves without one |
| Scenario `empty-outdated-copy-takes-no-range` | Expects "frozen" for "no replica" | The copy is no member |
| Scenario `fall-back-past-excuse` | The operator declines the question, where the command refused. Its last excuse must not ask. | The excuse asks |
| Scenarios `majority-behind-a-partition`, `recover-waits-for-its-disk`, `fork-at-own-address` | `cancel` prints "thaws n1, n2" for "ok" | It asks |
| `TestAMoveCoversNoLossButTheCopying` | Replaced by `TestAnUnreplicatedCopyLeavesItsOriginalsMarkAlone` | Its subject is deleted |
| `TestAnOutdatedCopyOfAnOnlyReplicaIsNeitherAdvisedNorRecoveredUnasked` | Replaced by `TestACopyOfAnOnlyReplicaLeavesItsOriginalAloneUntilARecoveryAdmitsTheLoss` | Likewise |
| `TestANodeFreezesOnlyForATrueSurvivor` | **A known survivor that has met a later run of this node now freezes it.** A stranger still does not. A new case keeps the refusal of an outrun one. | A true survivor has met our successor. This gives up some protection against recovered clones: see [the decision](the-operators-word.md). |
| `TestProposals`, "two lineages answer" | Expects a freeze; two new cases keep the refusal | `recover` freezes what it can reach |
| `TestTwoRemovedNodesThatWereAMajorityBecomeUnsure` (expected failure) | Replaced by `TestARevocationFailsWhileTwoRemovedNodesMayNotKnow` | Such nodes do stay sure; `revoke` now fails |
| `TestARevocationSucceedsOnlyWhenNoNodeCanAcceptTheToken` | Two silent removed nodes now fail it, and both are named if one was given up; four new cases | Stricter |
| `TestAMajorityThatIsCutOffFromTheDirectoryRefusesARevokedToken` (expected failure) | Replaced by `TestAMajorityThatWasCutOff...OnceItIsBack` | It expected what is not promised. `TestARevocationFailsWhileTwoNodesMayNotKnow` has the promise. |
| `TestARevocationFailsWhileNodesThatWereGivenUpMayServe` | Also requires that `--wiped` names the nodes and asks | Stricter |
| The `outdated-copy` row of adminclient's problems_test.go | Deleted | That problem is gone |
| Mutants `any-copy-counts-as-offered`, `offered-folder-serves-unheard` | Replaced by five new ones | Their code is deleted |

### Formats and listings

| Test | Change, and why |
|---|---|
| formats: TestABuildSpeaksItsOwnVersionAndTheOneBefore | Now TestABuildReadsEveryVersionUpToItsOwn: old data is no longer refused. |
| scenario upgrade-skips-no-release | It required that refusal. Replaced by formats-are-skipped, upgrade-then-the-next-build and upgrade-founded-by-the-new-build. |
| TestTheLastReleasesCommitCartIsAnInquiry | Its client of format 9 is now refused. Replaced by TestAClientOfFormat10IsServedAndOneOfFormat9IsToldToRebuild. records_test.go greets as this build. |
| TestTheSkewIsReadFromEveryNode | Lost its case of a d5ea168d node. |
| TestAClusterOfFormat8ThatWasKilled... | Now TestAnOlderClusterThatWasKilled..., with formats 9 and 10, carts and finalizing. |
| TestABackupOfTheLastReleaseIsRestored | Now TestTheBackupsOfEarlierReleasesAreRestored, with format 10 too. |
| TestThePagesOfAKeysHoldsShowOneMoment | No longer expected to fail, and uses the real router.Listing. |
| TestHoldsAreListedAmongManyThatHaveEnded | Expects the same holds in one page, not four. |
| TestListingsTurnPages (client) | Its fake node gives the digest. |
| TestASplitThatIsHalfPublishedLeavesNoGap | Moved from directory to clientapi, and passes. |
| TestTopologyComesInPages | Its made-up ranges now cover all keys. |
| TestANodeThatCrashesEndsThoughItsLogIsBlocked | Also requires that the shared log stays blocking. |
| The simulator's audit | Forgets the ranges of a recovery plan once the operator empties the only folders that took it (seed 83000828 of 1b15e70e). **This loosens a check.** |
| The simulator's seeds | seed%7 of 3 and 4 upgrade 10 -> 11 (before: to the rehearsal), and 5 upgrades to the rehearsal. |

### The client packages

- e2e's `TestTheMirrorPassesOverLargePlainValues` moved to sdk/test as `TestTheMirrorPassesOverLargePlainValuesAndFollowsChanges`, since the example now imports the
  package. It keeps its data and its assertion, and also checks a change and a delete that come by the feed.
- resp's `fake_test.go` gives its node a cluster id and an id window. No assertion changed.
- The check of the TypeScript declarations no longer passes `--types node`, which is stricter. Scripted nodes have a random cluster id, so that no test can use a port that another has reopened.

### The runners of faults

| Test | Change | Why |
|---|---|---|
| The Python audit, `audit/crowd`, `audit/shelves`, `audit/staged` | Deleted | [Its entry](one-fault-runner.md) has each successor, the bug that it caught, and those that it did not |
| Recorder, `library` | An INCR may count again if go-redis waited beyond its read timeout. Half of the pipelines are STOCK.ADDs, which must count once within the window even if the node is killed | Resends are no longer recognised |
| Recorder, `checkout` | Uses versioned carts. The caller releases a cart in doubt, and then nothing may be held | The other API is gone |
| Recorder, trial `files` | A negative count and a row without a key are no longer bad files; their new handling is checked, and so is the refusal without `--create` | The promise changed |
| Recorder, check `early-stale` | Excused for commands sent during the new fault `sleep-through-long-outage` only. This was added after that fault's first run failed | [The manual](../docs/time.md) allows it |
| Recorder, `stutter` | The old one is `flicker`, a third of whose spells are now of milliseconds; `stutter` is chaos's. Both run | One name for one fault |
| Recorder, `damaged-files`, `power-cuts`, `other-format` | An exchange takes the file nearest in size; a shortening may leave nothing; an empty file is no longer removed in place of other harm; half of the nodes outlive their disk for a moment; the format must be named | From the Python audit |
| Chaos | Three more brief faults, so a seed deals another order, `TestShortRun`'s too. Emptied disks may reboot; old disks are copied while paused; `wake-deposed` sleeps 1.5 to 4 s | The shared catalogue |
| Chaos with `--addr` | Redis callers read counters in place of INCRBY | The cluster may refuse it |

### The benchmark

| Test | Change, and why |
|---|---|
| The test of the program `checkouts` | Deleted with it. |
| `TestExtraIDsAreMadeOnceAndWithoutHolds` | Replaced by `TestIDsAreMadeInTheShopsProportionsAndLeaveNothingOpen`. |
| `TestFillFollowsTheRate` | It no longer counts ids, since `--fill all` is gone. |
| `TestLarchmontKeys`, `TestTheMixOfCommands` | The first expects 23 stores in a small shop. The second asks for single holds, which it always ran. |
| `TestCartsPassACorrectStore`, `TestCartsCatchADoctoredStore` | Widened. The hot product is now the sale's. |
| `TestLarchmontIsLoadedOnceAndCheckedInEveryRun` | It keeps its two cases, and has six of carts. |
| `TestDemo`, and the recorder's demo | The same load, given in carts. |

### The verdicts on format 11

An independent review read the changes to the tests of carts, restores, copies, tokens, formats and listings. It found them as strict for what is still promised, except for these.

| Test | Verdict |
|---|---|
| `TestANodeFreezesOnlyForATrueSurvivor` | **Weaker: a promise was narrowed.** The very input that had to leave the node serving must now freeze it. Clones that were recovered without `--new-cluster` can freeze a running node. That costs service, and no answer. |
| `judgeHolds` | **Weaker.** The rule for `#hold=` names stands until an upgrade is finalized. It keeps its unit tests and scenarios, but the seeds that upgrade no longer check it. |
| The random restores across merges | **Weaker at first**, since they no longer ran format 10, which has a path of its own. They now run both. |
| The cutoff of a format 9 backup | **Weaker.** A disagreement of up to 5 ms now cuts earlier, and can drop a write that was confirmed in those 5 ms. |
| The simulator's forgetting of a discarded plan | As strict, since it keeps any plan that another folder has entered. It has no test of its own. |

It judged the scenarios of an only replica and `formats-are-skipped` by their comments alone. It did not read the deleted tests of the Go client's carts, the replaced mutants, the scenarios of `cancel`,
or the tests of a blocked log, of earlier releases' backups, of a copy of an only replica and of a revocation that fails.

A second review found the imports' tests as strict for what stands, and most of the Redis port's. It judged most deleted tests of that port by their names.

| Test | Verdict |
|---|---|
| `TestTheWaitInAPausedNodesSocketCountsTowardsTheDeadline` | **Wrongly deleted**, since its promise stands. It is restored. |
| `TestOneDeadlineRunsThroughEveryQueue` | **Weaker.** With one starved command, its two cases of memory cannot see a second wait. That of values is restored, as `TestValuesThatWaitForMemoryTogetherShareOneDeadline`. Large reads do each have a deadline. |
| `TestNoCountIsWrongThoughLibrariesResend` | Sound, but it does not check the order of replies, and skips redis-py unless `python3` has version 6 or later. |
| The imports' refused files | Two changes were not listed: a Shopify row of totals is now left out as keyless, and the test of code pages lost its CJK samples. Both follow from the new rules. |

A third review read the changes to the two fault runners.

| Change | Verdict |
|---|---|
| The Python audit deleted | Not as strict: a third model and most of its scripted replies are gone, as one-fault-runner.md says. Its successors were not compared with it. |
| Recorder, `library` | As strict for the promises that stand, and stricter for `STOCK.ADD`. |
| Recorder, `checkout` | Was looser: a checkout whose release failed was not judged at all. Tightened. |
| Recorder, `files` | As strict for the new contract. |
| Recorder, `early-stale` | Was too wide (any node, the Go client) and too narrow (`long-pause` failed it). Replaced; see below. |
| Recorder, `stutter`, `damaged-files`, `power-cuts`, `other-format` | As strict or stricter. |
| Chaos, shared catalogue | As strict. A seed deals another order. |
| Chaos with `--addr` | Looser only for Redis `INCRBY`, which the cluster may refuse. |
| The model of carts allows lost carts; chaos does; the part sale that skips a version | Counts are judged as before. Chaos excused these for the rest of a run; now only in a recovery's round. Still wider than the manual: in that round, or for the rest of a simulated seed, any open cart may be lost, and `STALE` for an unseen cart or version is allowed beyond the id window. |
| The shop of chaos does not repeat a `STALE` | As strict: each `STALE` must still be explained by the model, or by its age. |

That review changed two checks after they had failed.

| Test | Change | Why |
|---|---|---|
| Recorder, `early-stale` | Excused after any pause that began an id window earlier, but only from that node's Redis port or gRPC, until it answers a new write that way (audit/promises/pauses.go) | docs/time.md |
| Recorder, `late-answer` (P42) | **Looser.** In a pipeline the 7 s count from the last definite answer before the command, and not from the sending. Made after the check had failed on overloaded cores | docs/commands.md promises an answer only where a connection makes no progress |

A fourth review checked those two, and tightened both. Nobody has checked its tightenings, which only remove excuses.

| Test | Verdict |
|---|---|
| Recorder, `late-answer` (P42) | The old check was wrong by today's promises, since a long pipeline is slowed and not refused. Single commands, gRPC calls and a stuck pipeline have the same 7 s as before. An answer that was itself late counted as progress, and no longer does. |
| Recorder, `early-stale` (P31) | **Not as strict.** The old check was right to fail writes that were sent after the waking. The new one excuses [that open bug](bugs/young-write-gets-stale.md), for at most two minutes after a pause. It does not measure the backlog of its gRPC connection. |

## With local carts, rules and regions

Independent reviews judged these. *Tried* means that the review ran it.

### Looser, or not what it claims

| Test | What changed, and why | Verdict |
|---|---|---|
| `TestAPlannedStopOfABusyNodeRefusesNothing` | Its load fell from 80% to 60% of three nodes, and it must now pass. | The old test was wrong, since two nodes cannot carry 120%. But the new one also passes on 9d56d0d5, so it shows no fix, and at the old load 24,217 reads are still refused. Tried. `busy-stop-refuses` is open, and no longer has a test that is expected to fail. |
| `TestAStoppingNodeSharesOutItsLoadInTurnsAndByCapacity` | Its share may be off by 0.05, not 0.03. Its check that the heirs need not even out afterwards was deleted. | **Looser.** The deleted check fails on the committed seed, and on two of six others; the old share holds on all seven. Tried. The manual promises only the voter with the most room, so no promise is lost, but the check was dropped and not replaced. |
| `TestAnOverloadThatAllNodesShareMovesNothing` | It came to ignore the first 5 s. | Looser without need, against the manual's "nothing moves". The old form passes on seven seeds of seven. Put back. Tried. |
| `TestUnequalNodesComeToRest` | It allows elections for half the nodes in the second minute, and not none. | **Looser.** The manual promises no zero, and reports 0 to 3, so a limit of 3 or 4 would fit it better than 6. At 120 nodes it allows 60, where 2 were seen. The old form passes on the committed seed. Tried. |
| `TestANodeThatLosesHalfItsCoresLeadsHalfAsMuchAsTheOthers` | Its share may be off by 0.08, not 0.05. | Looser, with reason: one store has up to 0.1, and one seed of seven gives 0.14 for 0.20. Tried. A node that sheds nothing, at 0.33, still fails. |
| `requireRulesFollowed`: a recent recovery | It excuses a merge that is refused for that. | The old check was wrong by the manual. But the excuse also covered a missing leader, old rules and a leader away from home. Narrowed. |
| `requireRulesFollowed`: a rule that cannot be met | It then returned at once. | The old check was wrong for homes. But any shortfall turned off the check of every group, which the manual still promises. Narrowed. Both narrowed checks pass on 136 of 137 regional seeds; seed 780 fails for another cause. Tried. |
| `requireRulesFollowed`: a nested placement's end | It excuses that boundary. | The old check was wrong: ranges split wherever the home or the survival changes. Nothing else is excused. |
| `requireRulesFollowed`: a draining home | It passes over a home whose nodes are all draining. | Looser, and made by this review, so not checked by another. The manual promises only the first home that can lead. |
| The audit of survival | It passes over a step from a descriptor that was seen before, or within 1 s after, its members first knew the regions. | Looser only at that one moment of a run, and right: the manual says that regions count only from then. |
| The simulator's shoppers | Half of the visits keep to one aisle. | No check is looser, and local carts are now reached. But about half as many carts cross ranges in each seed, and in `larch chaos`, which shares the shoppers. |

### As strict as before, or stricter

| Test | What changed, and why | Verdict |
|---|---|---|
| `checkEveryCut` | It judges after the last change of each logical time, and also compares rows with embedded lines. | As strict for every cut that a restore can make, and stricter for embedded lines. |
| Scenarios `recover-completes-a-sale` and `recover-mends-after-a-recount` | A local line holds 1, not 4, before the mend. | As strict. The line is now applied with its record, and the counts after the mend are unchanged. |
| `TestANodeThatIsSlowOnlyWhileItLeadsIsTriedLessAndLessOften` | Probation is gone. Its successor has a node that can bear three ranges. | Stricter there. A node that is slow with even one leadership is no longer tried by it. |
| `TestAStoppingLeaderAwaitsItsTurnOnlyWhileItIsBusy` | Deleted. | Both halves are held by the tests of the handover: an idle node leaves at once, and a busy one in turns. |
| `TestRoundTripsDoNotKeepADistantVoterBehindForAMinute`, `TestThePaceDoesNotKeepAVoterBehindForAMinute` | The first is replaced, and the second has moved. | Stricter, and unchanged. The replacement has a learner and a true delay, a limit of 3 s, and compares checksums. |
| `TestALostRegionIsReplacedByAddingNodesAndRemovingItsOwn` | It now follows the manual's steps, on nine nodes. | Stricter for those. It no longer tries a removal while a rule still names the lost home. |
| `TestAPlannedStopOnSlowDisksLeavesWritesWithinTheirDeadlines` | It adds syncs of 400 ms. | Stricter. That case passes on 9d56d0d5 too. Tried. |
| `TestStatusWarnsBeforeIDsOutgrowTheDiskAndAShorterWindowFreesAFullOne` | It waits for the warning about ids. | Stricter. |
| `TestLarchmontIsLoadedOnceAndCheckedInEveryRun`, `TestTheRecipesWorkAsWritten`, `TestAPowerCutWhileANodeIsRefilledHealsByItself`, `TestALeaderKeepsNoEntriesThatItHasSentToCatchUp`, the tests of liveness, and the fixtures of admission and snapshots | They follow a flag, a name or a prefix. | As strict. |

### Storage

This review also ran mixed clusters with 1b15e70e, rollbacks, and the folders and backups of each release, and found no fault.

| Test | What changed, and why | Verdict |
|---|---|---|
| `TestRoundTripsDoNotKeepADistantVoterBehindForAMinute` | Deleted. It charged a round trip to each chunk, and passed because chunks grew. Chunks now have one size and travel in a window. `TestDistanceCostsATransferOnlyAFewRoundTrips` replaces it. | Stricter: 3 s and not a minute, and the checksums must agree. Tried, with a window of one chunk. |
| `TestThePaceDoesNotKeepAVoterBehindForAMinute` | Moved to `large_test.go`. Its rate now comes from the budget for chores. | As strict: the body and the limits are the same. Tried, likewise. |
| `TestDeletionsAreSpacedOutOnlyWhileThereIsRoomToSpare` | Deleted with `pacedFS`. `TestDeletionsAreSpacedOutOnlyBesideALogThatIsSyncing` replaces it. | Stricter about the pause, which must be exactly 10 ms. The other half is gone with its rule: a disk that is short of room now pauses too while its log syncs, and deletes at up to 400 MiB a second. A log that waits for room does not sync, so it ends the pauses within 100 ms. Accepted. |
| The fixture `stocked` of `statedb/faults_test.go` | It flushes once more, so that its second load has a segment of its own. | As strict. Without the flush only the case "a pass" fails, at its own check that a pass ran: the tree has been merged whole, with no garbage left. No check of the state is hidden. |
| `TestALargeRunIsJournalledInPieces`, `TestARunThatLacksAPieceIsNotLoaded` | They leave no room for segments, which now take saves of several pieces. | As strict about pieces. The first was tried. `TestASaveOfSeveralPiecesGoesToASegmentWhole` covers the new path, and the review added `TestLargeSavesSurvivePowerCutsWhileRoomComesAndGoes` for the two together. |
| `TestTheOldestIDsKeepTheirFiltersOnlyAsFarAsMemoryAllows` | Filters are folded before they are dropped. | Stricter: with ample memory it allows 20 reads in a thousand and not 50, with 140 KiB 83 and not 750, and it has one more case. |
| `TestAFinderAgreesWithAMapWhereverThePagesAre` | Unchanged, but a search now tests its filters eight levels at a time. | It has at most six runs, and passed with two bugs put into the later levels. The review added `TestADeepTreeAgreesWithAMapHoweverMuchOfItIsInMemory`, which fails with either. |

### Sourcing, and the slow log

An independent review judged these, and made three strict again. Nobody has checked those three changes, which only add cases or remove an excuse.

| Test | What changed | Verdict |
|---|---|---|
| The packages' `TestAnErrorSpeaksForEveryAttempt` | Its two stories with a frozen node have a timeout of 9 s, and not 3. | **Was looser.** At 9 s a node counts as frozen after the fixed 4 s, so they no longer tried the rule of half the timeout: without that rule, both still pass in all three clients. Tried. `TestAShortTimeoutLeavesTimeForASecondNode` now tries it at 3 s, fails without the rule, and lets a starved client try again. |
| The set-up of the tests of distance | It sent five commands to each store, and not one. | **Was looser than it needed to be.** With one, a store of one test does pay a second round trip, so the old set-up was wrong. Two are enough for all six tests, and it now sends two. Tried. |
| `TestTheMirrorPassesOverLargePlainValuesAndFollowsChanges` | Its keys have stores, and it also checks totals and a restart. | Stricter, but it had lost its keys without a `/`, which the totals treat apart. One is back. |
| The shoppers | Half of a cart's changes are sourced, and some rounds list carts. | No check of a `CART.RESERVE` is looser. But a seed, and `larch chaos`, has half as many of them. Not changed. |
| The simulator's `cut.check` | While a record has a plan, a line that is not owed must hold exactly the larger of `Held` and `Want`. | As strict. It is still an equality, and only `CART.SOURCE` makes a plan, so every record that it judged before is judged as before. |
| `TestAPacerSavesNothingUp` | Deleted with its pacer. | As strict: `TestBytesAreLimitedAndNoneAreSavedUp` holds the budget for chores to the same, and fails if a quarter of a second is saved up. Tried. |
| `TestCallersDoNotQueueBehindARouterThatIsHeldUp` | It also starts a release. | Stricter. The late call must still be refused, and the count is still exact. |
| `TestTheRecipesWorkAsWritten` | It also puts its prefix on the keys in expected replies. | As strict. Replies are still compared whole, and no earlier one had a key. |
| `TestRecoverReleasesStrayLinesAndNamesBrokenCarts` | It follows a reworded sentence of `verify`. | As strict: the number is the same. |

The recorder's trials of carts keep all their callers and checks, and gain 13 callers and two readers of the feed, so a seed deals its faults in another order.
Its new check of a listing's `ms_left` failed at first, and was narrowed to carts that have a granted version: the manual promised nothing for one that holds nothing, and now says that the first grant sets its time anew.

**Looser, and changed after it had failed:** the recorder's `carts/no-order-fits`. A `CART.SELL` that is answered with the cart's ending may now have been refused first, so `last_tried` may count it.
Once in 150,000 carts such a sale lost its reply in a fault, and Larch's own repeat met the commit. The manual gives a repeat the ending, and the model already allowed this of a reserve.
A sale that was made still fails the check: `TestAPartSaleThatIsToldOfAnEndingMayHaveBeenRefusedButNotMade`.

### The audit of survival, and the split's listing

An independent review judged these.

| Test | What changed | Verdict |
|---|---|---|
| The simulator's audit of survival | It passes a change of members that only removes those whom an operator has excused. In seed 27 a whole region was excused. | **Looser**, and sound by reading. |
| The tests in `parting_test.go` and `source_test.go` | They follow a split that lists every sale of the id window, and sourcing that passes over empty keys. | As strict. Both caught the bugs that were put in. |
| The two checks of the recorder above | | **Looser**, and sound by reading. |
| The two tests of admission below | | **Looser**, because the product has changed. The first still fails without its cap. |

### Pauses and leaderships

These have had no second reader yet.

| Test | What changed | Why |
|---|---|---|
| `TestANodeWithRoomRefusesNothingThoughItsHostStealsTime`, `TestNodesWhoseHostsStealTimeComeToRest`, `TestANodeIsNotReadyForTheNextStopWhileItIsCold` | Stricter. They must pass, and the second allows no election. | Their bugs are mended. |
| `TestAStoppingNodeSharesOutItsLoadInTurnsAndByCapacity` | Stricter. Its share is back at 0.03, and the heirs may make one transfer afterwards. | With none allowed, as at first, one seed of 16 fails. |
| `TestUnequalNodesComeToRest` | Stricter. It allows 3 late elections, and not 6. | Of 16 seeds, 15 have none and one has 3. |
| `TestLargeUnequalFleetsComeToRest`, `TestANodeThatHasSpentItsBudgetStillRelievesAPressedOne` | **Looser.** They wait 25 s longer. | The first cut of a capacity comes so much later. |
| `TestSpellsOfStolenTimeDoNotAddUp` | It is `TestSpellsOfStolenTimeChangeNothing`. | It demanded that a spell of 30 s lower the level, which was the churn. |
| `TestANodeRisesEarlyOnlyIfItsProcessorsHaveMoreRoomThanUnderPressure` | It is `TestALoweredLevelIsHeldWhateverTheNodeWasShortOf`, with the same checks. | There is no early rise. |
| `TestTheRollGoesOnBesideADeadMachineOnceItsReplicasAreRebuilt` | It expects no pause between machines. | Readiness has replaced it. |

### Overload, listings and packed history

| Test | What changed | Why |
|---|---|---|
| `TestConnectionsThatAlwaysWaitCannotHaveNearlyEverythingRefused` | **Looser.** It offers ten times the calls, and wants 6 to 10% admitted in place of 25 to 45%. | The cap on refusals went from 2 to 12 for each admitted call. It still fails without the cap. |
| `TestNewCommandsAreRefusedFirstAndTheDriversWritesNever` | `STOCK.ADD` is its lowest rank. | Reserves are now favoured, which `TestReservesAreFavouredButCannotShutOutReads` tests. |
| `TestANodeWhoseFollowersAreBehindLeavesThemTime` | It sets the lag at which the floor ends, where it set a flag. | The floor now falls gradually. Its limits are unchanged. |
| `TestAPageOfCartsAwaitsNoStepThatBeganAfterItsCall` | A cart that ends during the listing is now expected in it. | [Leaving it out](bugs/listing-runs-ahead-of-keys.md) was the bug. |
| Scenarios `upgrade-forward-and-back` and `upgrade-new-node-takes-the-clusters-format` | The refusal of a wrong build has other words. | The simulator's node now refuses it where a real one does, before it asks for a lent mark. |
| `TestRecoverALostMajority`, and the transport's test of refused handshakes | They expect "move its data away" and "a new data folder". | The advice no longer says to empty a folder. |
| `TestARunEndsWhenItsNodesAreThawed` | It was expected to fail, and is now an ordinary test. | The bug is mended. |
| `TestAChangeOfACartsLineIsSmallAndGoesToOneFile`, `TestAShopsCartIsPackedIntoUnder72Bytes` | Stricter: 31 bytes in place of 36, and 72 in place of 80. | Format 11 packs them tighter. |
| `TestTheIndexesBorrowOnlyWhatTheJournalLeavesThem` | Stricter: the tables of recent keys count against the same bound. | They share that memory. |
| `TestTheLedgerFileCarriesCountsOn` | Its killed run closes its descriptor, as the kernel would. No assertion changed. | Ledgers are now locked. |
| `TestBoundConnectionsAreAllUsedAndEachServesItsOwnStores` | Its stores' numbers are four apart. No assertion changed. | A generator can own every fourth store. |

### Before the release

An independent review read the rows above that had had no second reader, and these. It found the two tests of the benchmark as strict as before.

| Test | What changed | Verdict |
|---|---|---|
| The simulator's judge of homes, `mayLead` | A draining node may go on leading in an earlier home, if it cannot be spared. [Seed 93002611](bugs/two-seeds-do-not-settle.md) came to that state. | **Looser** by that one state. The contract allows it, and a sentence of the manual that did not was narrowed. |
| The tests of folders of formats 9 and 10 | They ran `larch recover --new-cluster` first, since an unpacked folder is a copy. They now open the folders as an upgrade does, and have more of them. | Stricter, by its author's reading alone. |
| Tests of disk space, stalls and the history's budget | They [moved with their code](dividing-the-host.md). Others were renamed for *peg*, *nonce* and *replacement*. | No assertion changed. |

The review did not read the deleted tests of the Go client's former cart API, the replaced mutants, or the old tests of stamps and gates.

`TestCartsPassACorrectStore` is no fault test. It now runs further trials until one has sold a cart, since [a stalled machine](upgrade-trials.md#installing) let all of one trial's expire. Its assertions are the same, and it had no second reader.

| Test | What changed | Verdict of a second reader |
|---|---|---|
| Scenario `state-goes-back` | Its seed is 1, and not 2. It passed with either, but seed 2 no longer flipped a bit that shows its mutant. | Stricter |
| The mutant `missed-splits-await-elections` | It removes both ways of asking for missed splits, since either now hides the loss of the other. A new mutant removes just the one. | As strict |
| The recorder's cart trials | A second splitting caller had been added, and `larch status --wait` then found no moment without a cut to undo. Its key went to the first caller. | The callers, their timing and the limits are those from before that addition. The exported keys are no longer merged by hand. |
| The recorder's trials in regions | They go on after a failed wait, so that their record is judged. | As strict: they still fail. |
| The recorder's new check `lost-region-not-named` | After it had failed, and before it landed, it came to allow 10 s, and any problem if the region is only cut off. | **Looser** than its first draft. The manual promises no more. |
| The simulator's `finishUpgrade` | Only a folder's rise to the new format counts as the beginning of finalizing. A new folder's rise to the founders' format did too. | As strict wherever finalizing has begun. |

| Test | What changed | Why |
|---|---|---|
| `FuzzExportedKey`, and one row of `TestADoubtfulFileIsRefusedWithItsLineAndCause` | Under an export's header, a cell such as `'=1+1` is now read as the escaped key, and reported as tidied. It was refused. The row has a cell that no export writes. | **Looser.** The same bytes are [an export that a spreadsheet has saved](bugs/export-does-not-survive-spreadsheet.md). |

## With one judge of survival

| Test | What changed | Verdict |
|---|---|---|
| The simulator's judge of homes, `mayLead`, and its test | A draining node may no longer lead ahead of the first active home. | Stricter |
| The simulator's audit of survival | It goes by single keys, and judges zones without regions. | Stricter |
| The placement tests' helper `under` | Its range ends with its rule's prefix. It ran to the end of the keys, which may no longer be confined. | No assertion changed. |
| `TestARangeDoesNotWaitForAHomeThatIsDraining` | It compares with `errors.Is`, since the obstacle now names a node. | As strict |
| `TestTheLastNodeOfARegionIsNotSpared…`, `TestANodeOfALostRegionIsNotDrained…` | They ask `CheckLeaving`, which replaced the functions that they asked. | No expectation changed. |

## With final answers that are final

| Test | What changed | Why |
|---|---|---|
| `TestAWriteThatWaitedForAShortenedWindowInvitesNoRetry` | An old `Unknown` must now stay `Unknown` at the gate, where it had to become `Stale`. | [That answer was wrong](bugs/stale-write-applies-later.md). The ports say `STALE` once the write is settled, and have tests of that. |
| The story "stale" of `TestAnErrorSpeaksForEveryAttempt` | `STALE` after a doubt must now end as unknown. `STALE` with no doubt has a story of its own. | The same. |
| `TestAWriteThatWaitedOutAPauseIsStaleThoughItIsReadWithAFreshOne` | The old bytes come in two segments, and not one. | The kernel now dates a lone segment, by a clock that the test cannot move. |
| `TestAWriteThatWaitedOutAPauseBehindAFullSocketIsStale`, and its twin | They fill the socket, where they sent 32 KiB. | The node now asks whether it [was full](bugs/young-write-gets-stale.md). |
| `TestAClientBeginsBesideDeadAndFrozenAddresses` | Its one live node lists the other two. | [A lone stranger is no longer believed](bugs/packages-believe-a-stranger.md). |
| `TestInfoNamesTheClusterAndItsIDWindow` | It expects the tick too, and the window of the test's ticks. | The port now reads both from one place. |
| The recorder's `early-stale` (P31) | **Stricter.** It excuses no command of a pipeline of up to 1 KiB, on a connection that has sent no longer one and has no TLS. | Such a pipeline is one segment. The other excuses are still true, and stay. |

## With the cluster's own mend

| Test | What changed | Why |
|---|---|---|
| Scenarios `recover-completes-a-sale`, `recover-mends-late`, `recover-sells-once`, `recover-names-a-half-made-sale`, `recover-across-a-split` | They await the cluster's own mend and show its report, where they ran the operator's. Every count is as before. A lost cart that only its keys know of is listed once, by those keys. | The cluster now mends by itself. A second reader found `recover-mends-late` and one story of `recover-sells-once` **weaker**, since the mend now comes first. `recover-mends-whoever-leads` has a late mend. |
| Scenario `recover-mends-after-a-recount` | A stock-take before the mend is refused, and is made afterwards. | It was accepted, and the mend then guessed from the history. |
| Scenario `merge-waits-for-mend` | The refusal's words. | Any range now waits for the mend. |
| `TestStatusSaysThatARecoveryIsUnfinishedUntilItsCartsAreMended`, now `TestAClusterMendsItsCartsThoughLarchRecoverIsInterrupted` | The sale must be made with no second run. It no longer waits to see the problem, which may last under a second. | Likewise. **Weaker** in that: only a node's unit test, `TestAnUnfinishedRecoveryIsAProblemUntilItsRecordIsCleared`, now sees the problem. |
| `check.Carts` and its test | A recovery may lose only a cart whose change was under way, or in format 11 one that has sold. It could lose any open cart. A commit that was refused may keep its answer once the cart is sold. | Stricter for open carts. **Looser** where a range may be of format 11, which now ends a sold cart whose sale lies in the tail. From format 12 the refused commit must keep its answer. |

## With format 12

| Test | What changed | Why |
|---|---|---|
| Scenario `formats-are-skipped`, and the test of which Go clients a stream serves | Each moves up by one release. The scenario still begins in format 9, and so skips two formats. | A build speaks only with the one before it. |
| The story of a guarded stock-take on a key with a shortfall, in `rules.TestStories` | The guard that passes is `on_hand` less the shortfall, and plain `on_hand` is a `MISMATCH`. | [The old guard missed a sale](bugs/stock-take-erases-till-sale.md). |
| `TestAFloodOfLargeValuesStopsNoReaderThatKeepsUp`, and `TestOnlyAMajorityThatIsShortOfMemoryCutsTheHistory` | The first no longer expects a failure near the limit of memory. The second has lost its rows for a flood, and gained three for stalled or full members. | [No rule cuts the history for a flood](bugs/history-gives-way.md). |
| `TestARestoreIntoASkipLeavesEachHoldItsTime` | It goes on until the skip has been made, and also restores amid steps that are late. | As strict. A skip now counts its work first. |
| `TestEveryDeadlineKeepsItsRealTimeWhileTheClockSkips` | It also runs in format 12. There, after an outage, a hold may be late until the skip has been made. | Format 11 is judged as before. [No entry does all the steps that are left](bugs/skip-stops-range.md). |

## Restores and parted recoveries, since 377cd68f

| Test | What changed | Why |
|---|---|---|
| Scenario `recover-names-frozen-holders` | It is now `recover-takes-back-frozen-holders`, and expects both sides' counts where it expected a refusal. | [The bug is mended](bugs/recover-ignores-frozen-half.md). |
| `TestAFolderIsRefusedIfARecoveryHadYetToTakeOverItsLog` | A test that the split is carried out replaces it. | [Such a folder opens](bugs/old-folder-in-mid-recover.md). |
| `TestKnownIssueARestoreIntoASkipLeavesHoldsLate` | `TestARestoreIntoASkipLeavesEachHoldItsTime` replaces it, and runs the restored range through the skip. | [The deadlines stay moved](bugs/restore-into-skip-lengthens-holds.md), and the clock gains later. |
| The simulator's `restoreTo` | It sweeps all the keys of its base, and not only those that it restores. | A skip had ended before a split, so its last notice lay under a key of the other half, and the judge never passed it on. A real restore does, as the test above now shows. |

## With the feed's follower

| Test | What changed | Why |
|---|---|---|
| `TestNoCrashOfAFollowerSpoilsALine` | Its consumer runs in a session of its own. The assertion is the same. | It would otherwise [be killed with its follower](bugs/follower-passes-undelivered-events.md). |
| `FuzzExportedKey`, and a row of `TestADoubtfulFileIsRefusedWithItsLineAndCause` | **Looser.** An unquoted `'=1+1` under an export's header is read as an escaped key, and reported as tidied. | An export that a spreadsheet has saved has those bytes. |

## With a closed connection

| Test | What changed | Why |
|---|---|---|
| `TestAWriteThatReachedNoNodeIsNotInDoubt` | After the nodes are killed, the client gets a second and three turns of its event loop, where it had one turn. The assertion is the same. | On a crowded machine, TypeScript once ended as unknown. By reading, it had written to a connection whose close it had yet to see, for which that is the right answer. |

## With the tags of carts

| Test | What changed | Why |
|---|---|---|
| The range that the tests in `cartdriver/docket_test.go` survey | It heeds a survey's beginning and its limit, as a real one does. | [Surveys go on from one another](indexes-of-carts.md). |
| `TestACrowdBeyondItsDocketIsSettledOnceAndSeldomSurveyed` | It is now `…IsFoundOnceAndSettledOnce`, and bounds what the surveys find. It allows 24 surveys, where it allowed 6. | A survey no longer reads the whole range, so many small ones cost no more than a few. |
| `TestDocketsThatAreCutToShareMemoryLoseNoExpiry` | Its keys are due after 1.5 s, where it was 5. | A new leader first looks 3 s ahead, so the docket that was to be cut stayed empty. A mutant showed that. |
| `TestAHoldFromBeforeTheUpgradeIsAttendedTo` | It takes the count of short keys from the machine. The assertion is the same. | A survey no longer counts. |
| `tendWhileDue` | Its survey's limit is 100, where it was 10. | With a limit under 16, any page that is long overdue is left to the survey of the backlog. |

## With hiccups and overloads

| Test | What changed | Why |
|---|---|---|
| `TestOnePauseOfANeighbourDoesNotExcuseANodeThatKeepsPausing` | **Stricter,** as `TestHiccupsOfANeighbourDoNotExcuseANodeThatKeepsPausing`. It allows three seconds and not seven, after two pauses and not one. | That is [the manual's promise](bugs/hiccup-shields-slow-node.md). |

## Scenarios that raced the mend

`recover-sells-once` and `recover-mends-after-a-recount` sent a command within 20 ms of the mend's start, and what the mend reported flipped with any change of the random draws.
They now use `delay-mend`, so the command comes first, as their comments say. The first therefore reports a line of 0 where it had 3, and the second shows its stock-take's `TRYAGAIN`. All counts are as before. A further story of the first has the other order.

In one story of `recover-completes-a-sale`, the mend raced a record's own check. It now waits 5 s for that. An independent review calls this slightly weaker, since the other order is no longer run, and found that it ends with the same counts.

## With shortcuts

| Test | What changed | Why |
|---|---|---|
| `TestAFollowerStopsTakingEntriesThatItCannotApply` and `TestAFollowerThatItsRangeNeedsTakesEntriesThatItCannotApply` | Their network loses snapshots. The assertions are the same. | [A shortcut](shortcuts.md) would keep the log from ever growing so large. |
| `TestANodeThatWasAwayForMinutesAtThePeakCatchesUpWithinOne` | It is no longer expected to fail, and also compares the replicas. | [The bug is mended](bugs/catching-up-outlasts-a-minute.md) at its size. Another test shows what remains. |

## With the journal's memory

| Test | What changed | Why |
|---|---|---|
| `TestOnlyAMajorityThatIsShortOfMemoryCutsTheHistory`, now `TestOnlyAShortDiskCutsTheHistory` | Two rows expect the whole history where they expected none. | [Stalled compactions no longer cut it](bugs/history-gives-way.md). |
| `TestACartWaitsToExpireWhileItsLeaderHasNoMemoryForWrites`, which was expected to fail | `TestExpiriesWaitWhileTheirLeaderHasNoMemoryForThem` replaces it. That bounds the journal under real expiries, where the old one asked for a refusal. | Expiries wait a little later than other writes do, and the old test stopped filling before that. |
| `TestTheSmallestNodeHasRoomForItsCollectorsOvershoot`, which was expected to fail | It fills a real pool, and counts what is left of it beside a full heap. | The pool now gives way. An independent review showed that a first replacement passed though the pool never shrank. |

## The simulator's last look at the feed

It compared the feed's sum with the counts while requests that had been held up could still arrive. In one seed of 600 a stock-take came between the two. It now waits for the last such request first, and then checks as before.

## Smaller changes that an independent review listed

It found none of them looser.

- The simulator's even seeds take shortcuts on any backlog.
- The scripted nodes of the packages' tests match more requests, and assert the key.
- Cases were added to the tests of chores, of the packages' links, of the follower and of a node's problems.
- Six tests are no longer expected to fail: in `tight_test.go`, `failover_test.go`, `limit_test.go` and `receipts_test.go`, and the scenarios `power-cut-with-bad-page` and `crashed-learner-is-replaced`. The one in `limit_test.go` has lost its control without pauses, and the last its write during the repair.
- In `TestCallsThatKeepExpiringUnreadAreAnOverloadAndOneBurstOfThemIsNot`, the calls now [come from a backlog](bugs/hasty-client-overloads-idle-nodes.md), as its name says. That review did not see this change.

## Changes that the whole shop led to

| Test | What changed | Why |
|---|---|---|
| `TestSpellsOfStolenTimeChangeNothing`, now `TestSpellsOfStolenTimeThatCostNoCommandsChangeNothing` | Its node is late, where it refused commands. | It demanded that a node refuse for 30 s beside idle neighbours, which [another test had as a bug](bugs/shared-machines-pile-up-leaderships.md#refusals-are-not-lateness). |
| `TestBriefPressureChangesNothing` | Lateness is brief for up to 35 s as before, and refusals for 2 s. | Likewise |
| `TestAClientKeepsToTheLongestPeriodOfLate` | The longest is 12 ms, and not 3. | [Rounds keep to the links' beat](links-on-the-beat.md). |
| The relay's tests | Their third node is a silent neighbour, where it was none. | [Only a neighbour's silence shows a dead link](bugs/crowded-link-passes-for-dead.md). |
| `TestASilentTransferGivesWayToAnOfferThatIsRefused` | Offers go on for 6 s from the sender's death, where there was one. The transfer must end as soon after that death as before. | That one offer of the same keys ended it at once [was the bug](bugs/refused-offer-drops-snapshots.md). |
| Five scenarios of recovery | Their expected reports gained the keys that are "beyond mend". | [`recover` now names them](bugs/long-absent-survivor-halves-transfer.md). |
| `TestAWriteAfterAnIdleSpellIsNotDatedAheadOfTicksThatHaveStoodStill`, now `…IsDatedByATickThatWasHeardAndIsNotOld` | It demands the exact date, where it had a bound, and has a short spell too. | [A date is no longer an estimate](bugs/postdated-copy-counts-twice.md). |
| `TestACopyForBalanceWaitsForRepairsAndForRatesToSettle`, now `…ButNotForAnOverloadToEnd` | It lost the cases of rates in doubt. | [That rule is gone](bugs/pressed-trio-is-never-relieved.md). |

An independent review read the first six rows. It found the first two looser for refusals, and justified. It found the others as strict, but noted that two of the scenarios now expect a warning that errs.
Another found the last but one stricter. It found the last right, but noted that it also passes with the bug.
