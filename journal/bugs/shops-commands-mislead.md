# A follower could lose or spoil events, and some mistakes in sourcing were accepted

**Fixed**, except for the last three rows, of which [two were mended later](follower-passes-undelivered-events.md). An independent review found these by using the commands as a shop would, from the manual. None had been released.

| What happened | Now | Test |
|---|---|---|
| `larch feed follow --exec "$UNSET"` printed the events, and moved its cursor past them. An empty `--cursor-file` kept nothing. | Both are refused. | `TestAnEmptyWordIsNoConsumerAndNoCursorFile` |
| If `larch` was killed during a batch of over 64 KiB, the command of `--exec` got half a line, and then the end of its input. | It is written to in whole lines, as a pipe was. | `TestNoCrashOfAFollowerSpoilsALine` |
| If a file ended within a line, as after a power cut, the first repeated event was joined to it. | The line is ended first. | The same |
| `LINE 1 FROM 6 a LINE 2 FROM 1 b` took the second line for keys, so the order lacked it. A count that was too high by less was said to be too low. | Keys that read like the start of a line are refused. | `TestMalformedSourcingIsToldWhatToMend` |
| A second `CROSSES` replaced the first. | An option of `FEED.READ` or `STOCK.HISTORY` may come once. | `TestAReadOfTheFeedRefusesASecondLevel` |
| With every node dead, the dashboard's tiles would keep their last values for an hour. A restart took "History kept" to zero. | They are instant queries, and pass over a node that leads nothing. | `TestTheDashboardsTilesShowThePresent` |
| A token that was sent as a command came back in the error, all but a few characters. | It is not quoted. | `TestATokenThatIsSentAsACommandIsNotQuoted` |
| A leader of the last release made `CART.LIST` and `CART.SOURCE` blame the key or the client. | The router names the cause. | `TestALeaderOfTheLastReleaseIsNamedAsTheCauseOfItsRefusal` |
| An empty cart name was called a key. | It is called a name. | `TestAnEmptyNameIsNotCalledAKey` |
| A long `CART.LIST` by Redis begins again with more memory, up to five times. Of 587 ms for 300,000 carts, 272 were such tries, booked as `connection_ms`. | Only the manual has changed. | |
| A cursor of another cluster is `TRIMMED`, with the advice to remove its file. | Only the manual has changed. | |
| An interrupt ends the shell of `--exec`, and not that shell's children. | `larch` no longer waits for them. | |

The dashboard's queries were run in a real Prometheus. It has never been opened in Grafana, of which no build could be had.
