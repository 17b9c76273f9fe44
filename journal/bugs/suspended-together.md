# A witness that had been suspended too vouched for a sleeper's clock

**How it showed.** Three of five nodes were down for three id windows. The fourth took a delivery, and was suspended together with the fifth. The three returned, the caller
repeated the delivery through them, and the two woke two windows later. It counted twice.

**Found by.** An independent attempt on the fix of [suspended-node-after-outage](suspended-node-after-outage.md).

**Cause.** One witness was enough to end the doubt, though its clock had stood still for just as long.

**Fix.** The witnesses and the node must be a majority of its neighbourhood, dead neighbours included (`liveness/witness.go`). Where every node has every range, nothing can
have been served while so many slept. With three nodes one witness still does, and with two there never was one.

**Test.** Scenario `suspended-together`. Since a restart [no longer loses time](time-without-directory.md), it is `suspended-in-turn` that catches the mutant `one-witness-is-enough`.

**Cost.** When a node returns after a long absence, and half of a neighbour's neighbours are down or as new, cluster time leaps. After an absence of a window, the writes in hand get `TRYAGAIN` or `UNKNOWN`.

**Tried and failed.** With that rule alone, every start of a node among four or more made cluster time leap, since it meets its neighbours one by one (`TestARestartDoesNotMakeClusterTimeLeap`).
A silence of less than a quarter of a window now makes no leap. Ids are kept for two windows, so a timestamp that is late by less than one does no harm.
