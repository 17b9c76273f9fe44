# A volume that was rolled back to before an excuse made a majority with the excused node

**Found by.** [An independent review](../histories-checked.md).

**How it showed.** B lent its mark to A and went off, and its volume was snapshotted. A was cut off. B started without its mark,
the operator excused A, and B and C took writes. Then C went away, and B was rolled back and reached A. A returned the ticket, and
the two served without those writes.

**Cause.** A ticket that its lender could not claim stayed good for ever, and an excused node never hears of the lender's next
incarnation.

**Fix.** A keeper returns a ticket for three minutes, by its own clock. A node that leaves a ticket unclaimed notes that on disk,
and takes no excuse until one process has run for a tenth longer. `larch recover` waits that out. Nobody waits if enough keepers
answered.

**Test.** Scenario `rollback-past-excuse`, which was an expected failure, and `TestATicketLapses`.

**What we got wrong.** We first judged that expiry would only narrow the window, and made this an assumption. Expiry closes the
window once the excuse waits for it.

**Cost.** A planned reboot of over three minutes counts as a crash. If a node's keepers die during its reboot, the excuse comes up
to 198 s later.

**Not covered.** A keeper of the last release, or one whose clock stands still while its machine is suspended, keeps a ticket
longer. An old machine that has kept B's own mark needs no ticket: see [the histories that no node can tell
apart](../histories-alike.md).

**What failed.** The first fix passed in the simulator, and lost the write on real processes: it took a refused connection for
proof that the keeper had gone, and the partition was a firewall that rejects. It also made seed 363 wait though the keepers were
back. A keeper now drops the ticket on hearing the lender's next incarnation, and the lender counts their heartbeats.
