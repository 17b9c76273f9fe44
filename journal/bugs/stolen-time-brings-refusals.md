# Where hosts steal processor time, nodes refuse commands beside idle cores, and leaderships do not rest

**Open.**

**How it showed.** On [24 virtual machines](../flat-cost.md#what-stands-in-the-way), 4 to 111 commands in 10,000 were given up, though no server's mean idle time fell below 0.2 of a core.
Two thirds of the refusals came while a node's host took over half a core. Leaderships [went on moving](../capacities.md#capacity-was-a-ratchet), at 250 to 430 in 18 s among about 3,000 ranges.

**Cause.** It was not traced on those machines. The simulator shows two ways to the same symptoms.

- **Refusals.** A node admits the backlog of a pause of 90 ms, and refuses the rest of a longer one, though it could serve that within the second.
  A node at under half of its rate was stopped once a second. It refused nothing with stops of 50 or 100 ms, and 8% of its commands with stops of 200. Its idle neighbours cannot answer for it.
- **Transfers.** A node lowers its capacity after 10 s of pressure, and raises it as soon as its processors have room. So each spell of 30 s costs 2 to 5 transfers among six nodes, and the node is late for 12 s of it all the same.

**Why it is not mended.** The two pull against each other. A node that handed over sooner would refuse less, and move more leaderships. One that admitted more would answer later in a real overload.
Neither can be judged on a quiet machine.

**Tests.** `TestANodeWithRoomRefusesNothingThoughItsHostStealsTime` and `TestNodesWhoseHostsStealTimeComeToRest` are expected to fail.
