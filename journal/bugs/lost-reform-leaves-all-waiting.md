# A reform that a restart has lost leaves its range waiting, though every node is up

**How it showed.** `larch recover` was interrupted while the survivor's disk was full. The other two came back. The survivor was restarted, and given space. The ranges stayed down until a second `recover`.

**Found by.** An independent review, attacking [the warning of an unsaved reform](failed-recover-strikes-later.md).

**Cause.** Replicas that are warned become amnesiac, as the halted one is. Such replicas do not answer each other's recovery requests.

**Tried.** By reading: to let them answer once the survivor is back without its reform. But the saved state does not tell a replica that was warned from one that has lost entries, and two of those could agree that a write never happened.
Also by reading: to have a warned replica only doubt its disk, as after a power cut, if the survivor is among its voters. It would then answer the others, and wait for the survivor's answer.
But one answer can show it later members that do not include the survivor. They would then recover without it, and serve what the reform may yet erase.

**What to do.** Run `larch recover` again. With every member there, it goes on from the best log. The first command's error says so.

**Test.** The scenario `known-issue-lost-reform-leaves-all-waiting` is expected to fail.

**Closed** by [keeping two histories apart](../two-histories.md). A plan is on every survivor's disk before any applies it. An
interrupted run still leaves nodes frozen, by design, and they say so: run it again, or cancel it. Scenario:
`recover-waits-for-its-disk`.
