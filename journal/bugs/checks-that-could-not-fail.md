# Several checks excused what they should have caught

**How it showed.** An independent review read them. None of these had hidden a failure that we know of.

| The check | Missed | Now |
|---|---|---|
| `larch chaos`, and every test on processes | A `fatal error:` on a harmed node, a race report from a node that ran on, a panic in a node that was then killed or started again | `devcluster.Node.Broken` reads the log of all a node's processes, and nothing excuses it |
| The same | A panic, an error or a hang in a shutdown | `Node.Stop` records it, for `Broken` |
| `larch chaos` | A sound disk that a node calls damaged or old, and rebuilds | A promise of its own, judged from the logs in every round |
| The simulator | Any later stop of a machine whose disk was once damaged | Only a stop for corruption is excused, and only until the machine has begun a new store |
| Tests on processes | They built with cgo, and so not the binary that ships | They build without it, unless the nodes are under the race detector |
| Three tests on processes | They skipped on a slow machine | If their set-up took too long they begin again with twice the window or ttl, and fail beyond a minute. A verdict is never repeated |

**Test.** `TestWhatNoFaultExcusesIsNoticed` covers the first two rows.

**Cost.** One more build of the dependencies in `make test`.

**Tried and failed.** Nothing.

**Found by.** An independent review.
