# An interrupted `larch recover` lost sales, and let wrong counts out

**How it showed.** The command was killed before it mended carts. Six things then went wrong:

- A rerun after the id window freed the line of a sold cart as a stray.
- A rerun after 64 more part sales took the lost one for made.
- With the history off or trimmed, a rerun sold on top of a stock-take.
- It did so too after an import that had only confirmed the count.
- An export had half a transfer, and said that it was of one moment.
- A backup had half a transfer, and its restore did not object.

**Found by.** An independent review of the operator's commands, on real processes.

**Cause.** The mend belonged to a command that could be killed, and nothing waited for it.

**Fix.** [The directory's leader mends](../forks-and-the-mend.md#the-mend). Until it has finished, no tick is added, and the commands that would be wrong are refused with the reason.
A stray line whose record was forgotten before the recovery makes its cart a lost one.

**Tests.** Scenarios `recover-mends-whoever-leads`, `recover-mends-after-a-recount` and `recover-after-the-id-window`, and `TestAClusterMendsItsCartsThoughLarchRecoverIsInterrupted`.

**Open.** A node of 377cd68f neither mends nor refuses. Beside one, the command does the mend as before.
