# An outage hid a suspension, and what the sleeper held was applied again

**How it showed.** Two nodes were down for three id windows. The third took deliveries, and was suspended. The two returned, the callers repeated the deliveries through them, and
the third woke two windows later. Each counted twice. The Go client did the same after an outage of every node.

**Cause.** A machine whose clock stops finds out by hearing a later cluster time. But cluster time goes on from the log after a restart, so the others had lost more than the sleeper.

**Fix.** The loss is now bounded, and allowed for.

- [Each node records](time-without-directory.md) cluster time four times in a window, so an idle spell sets it back by little.
- A node that meets a restarted one holds its earlier writes until *witnesses*, nodes that have not restarted, have answered a heartbeat (`liveness/witness.go`).
  If there are [too few](suspended-together.md), its clock leaps by as long as the other was silent, up to a window.
- Nodes share an *era*, which is new if all have restarted. A Go client that hears of a new one leaps by the time since it was last served.

A leap also ate into callers' deadlines, which are in cluster time, so the router now moves those along (`TestALeapOfClusterTimeTakesNothingFromADeadline`).
A lone survivor meets nobody, and so goes on taking writes.

**Test.** Scenarios `suspended-after-outage` and `suspended-client`, which catch the mutants `no-witness-needed`, `idle-cluster-time-not-recorded` and `client-ignores-eras`. The first of those [now takes a unit test](../changed-tests.md).
`restart-has-a-witness` shows that an ordinary restart refuses nothing. `TestNoWriteAppliesTwiceThroughSuspensions` draws such stories at random; it failed without the leap until [a later fix](lag-hides-suspension.md) stopped those copies too, and passed 120 seeds with it.

**Cost.** When a node restarts, writes in hand wait for one round trip. After an outage of about a window they get `TRYAGAIN` or `UNKNOWN`, as may a Go client's first.
Heartbeats carry the era, which changes the nodes' wire format. The client's stream has it in spare bits of the node's run, and the topology in a new field.

**Tried and failed.** Timestamping from when a peer was last heard made a lone survivor refuse every write. Leaping by a whole window every time was safe, but refused the first write after
any restart of a majority, and failed many scenarios.

**What is left.** [A client that sleeps after the nodes have](client-sleeps-in-turn.md) has since been mended, and so have [distant nodes](distant-nodes-sleep-in-turn.md).

**Found by.** An independent review.
