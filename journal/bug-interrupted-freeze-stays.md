# Nodes stay frozen after an interrupted recover

In seed 9101544, on `a7e60040`, a `larch recover` is interrupted with five of six nodes frozen. The sixth then crashes and returns, and a new node is started.
Each later run proposes to give up no node, but the simulator's operator does not confirm it, so the nodes stay frozen.

That operator declines a proposal that would make a separate cluster or might lose a write. We have not traced which it saw, so the fault may be
in the proposal or in the simulator.

**Test.** `TestSeedsThatDoNotSettle` is expected to fail. If a change makes the seed another run, replay it on `a7e60040`, and stage it as a scenario.
