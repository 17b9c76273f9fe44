# An independent review of ids and time

A model that wrote none of [ticks](ticks.md) read the code, staged its doubts, and compared the changed tests with those of 950f4fe.
It looked for a command applied twice, an id forgotten early, a hold that ends early, a write applied after `TRYAGAIN`, and healthy traffic refused.

## What it found

| Finding | How | Now |
|---|---|---|
| A gate saved up credit while it heard no tick. A repeat applied twice behind an unread socket on a node that was cut off, and after a suspension that followed a cut or an outage. | Reading, then `gates-after-silence` | Mended. In 112 further stories of a silence and then a suspension, 97 repeats were refused and 15 got their first answer. |
| A timely repeat lay in a paused node's socket for six windows, and got `TRYAGAIN`. A caller who obeyed counted twice. So it was in 950f4fe. | Real nodes | It gets `STALE`. One that the kernel cannot prove to have waited for a whole window still gets `TRYAGAIN`, so a caller must end its retries with the window. |
| Go clients that were stopped for 760 s at the defaults failed three of four first writes. So it was in 950f4fe. | Real nodes | Mended. The same run now serves four of four. If the client's clock stood still too, its first writes still fail. |
| Five fault tests that nobody had changed could no longer fail. | See below | Replaced |

## What held

| Trial | Size | Result |
|---|---|---|
| Folders that 950f4fe wrote under load, with splits, a paused replica, uncommitted entries and `kill -9`. The upgrade came with a reboot and three kills, with a node away, or after mixed builds had run. | 3 runs, 596,300 commands, 1,196 in doubt | Every stock command was repeated, and every count and value read. None was wrong, and `larch verify` passed. An old Go client was refused at once, with the reason. |
| An import that was killed before the upgrade, and resumed after it | 3 runs | It fails, and names 131,072 of 600,000 rows as uncertain. The changelog says to finish imports first. |
| 22 changes of the window between 1 s and a day, under kills, pauses and splits, and then `larch recover` from one node | 2 runs, 192,440 answered repeats | None applied again. A busy connection had no refusal while only the window changed. |
| One node with a disk of 384 MiB, filled with ids at the default window | 1,371,508 holds; 455,426 among other ids | All were committed. `status` warned. In the second run, writes resumed 13 s after the window was shortened. |
| Five nodes at the defaults for 13 minutes, one of them stopped | 144,140 writes | A busy connection, an idle one and an idle Go client had no refusal. The returning node refused writes for its first 0.2 s, as in 950f4fe. |
| The scripts of 20 mended bugs, three repairs and revocation | 24 | 23 passed. `repeat-behind-full-socket` requires a name to be free after its window, and passes without that. The two of suspensions also pass with four windows of sleep. |
| Simulator seeds with longer hold-ups | 1,500 | None failed. |
| The mutants of time and ids | 37 | All were caught. Three of the gate were reported as not caught in a first run on an overloaded machine, which was cut off before it gave the reason. |

## The tests

A short window's ids now last about three windows, where they lasted one. So a test that holds a repeat for less proves nothing, whether or not it was edited.
We ran these tests on a build that refuses no stamp (the mutant `horizon-refuses-nothing`) and whose gates admit every write. "Fails" below means on that build. Other verdicts come from reading.

| Test | Verdict |
|---|---|
| The three process tests of a repeat and a short pause | **Could not fail.** `heldup_test.go` waits until the ids are seen to be forgotten. It fails by Redis, by gRPC, behind a handshake and on two clogged connections. |
| The two `TestALateRepeatIsKnownThough…` | **Could not fail.** Each also sleeps until the id is forgotten, and fails. |
| The seeds' fault `holdUp` | **Weaker.** It now outlasts the ids. 3 of 300 seeds fail, where 1 did. |
| `late-commit`; the audits' `late_copies` and `short-pauses` | **Too short.** Each now outlasts the ids, the last in a third of its runs. |
| The bench's check of a repeated `RESERVE` | **Weaker:** it took `RELEASED` even for a sold hold. It now needs a release to have been sent, and a doctored store shows that. It still takes the first answer after a release, which other stores give. |
| `TestMillisLeftAllowsForTheLastEntrysWait`, `TestAScanDoesNotShowAnOverdueHold`, `TestARangeThatRemembersOnlyLoadsStaysIdle` | **Deleted, though their promises stand.** They are back. |
| The five `suspended-*` stories; the eight `TestNoWriteAppliesTwice…` | As strict. All fail. |
| The three process tests of commands that wait through a long pause | As strict. All fail. |
| A repeated `RESERVE` in package `check`, which chaos uses, and in both audits | As strict. Each requires the ending that its model has. |
| `late-hold`, `hold-*`, `outage-is-counted`, `stalls-postpone-no-hold`, `paused-followers-end-no-hold-early`, `faults-can-lengthen-holds`, `TestHoldsCountFromSending…` | As strict, by the rule that a ttl counts from sending and that faults can lengthen it. |
| `forgotten-stays-forgotten`, `full-disk-deletes-packed-rows`, the quiet products, chaos's long pause | As strict. They wait for the longer memory. |
| The tests of stamps in the router, the Redis port and the Go client; those of `pauseguard`, now of the gates | As strict, but for the slow reader below. |
| `TestReplicasAgreeWithAModel` | As strict for the state. Its model borrows `Marks.Ripen`, which only the stories and the tests of `ticks` judge. |
| Tests and mutants of leaps, witnesses, margins, refunds, stalls and revoked names; the closing of peers and streams after a pause | Their mechanism is gone. Stamps cover the writes. |
| `time-without-directory`; the recorder's `backlog` | They stop the directory, so nothing is forgotten, and the first does not fail. `stamps` and `heldup_test.go` hold what they held. |
| The nine tests of lockouts | **No replacement.** A library that a node turns away, or whose handshakes it refuses, for longer than the window can repeat a write. That now counts as a delay outside Larch. |
| `TestInputBehindAFullSocketIsAsOldAsTheBacklog` | **Partly replaced.** A socket that is unread freezes its gate. One that is read slowly does not, so the wait on the sender's machine counts as outside Larch. |

## Wrong guesses

- We reported the stopped Go client as a regression before measuring it. The release before did just the same.
- We expected commits on a disk full of ids to wait for a compaction that had no room. They did not.
- Our first replacement for the test of a sleeping majority still could not fail. Only running it on the broken build showed that.

## Not tried

No real node ran for a day, or was paused for minutes at the default window. The upgrade ran without TLS or access tokens, which only the project's own test covers.
Carts' names were not staged. Early holds and writes after `TRYAGAIN` were sought by reading, and by the existing scripts, audits and seeds.
