# One suspension hid another, and what the second sleeper held was applied again

**How it showed.** Two nodes were suspended for three id windows. The third took a delivery, and was suspended as they woke. The caller repeated it through them, and it counted twice once the third had woken.

**Found by.** Mending [suspended-together](suspended-together.md).

**Cause.** Only a restart put a node's timestamps in doubt. A neighbour that has slept has lost time too, and is the same run as before.

**Fix.** A neighbour that comes back after it had been given up for half a window is met as a new run is (`liveness/witness.go`). A node that was itself paused has given nobody up.

**Test.** Scenario `suspended-in-turn`, which catches the mutants `only-restarts-are-doubted` and `one-witness-is-enough`.

**Cost.** A node that was cut off sees just the same. So cluster time leaps when a partition of over half a window heals. After one of a whole window, the writes in hand get `TRYAGAIN` or `UNKNOWN`, on every node.

**Tried and failed.** Nothing.
