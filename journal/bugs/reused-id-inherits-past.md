# A node that returned after `larch recover` told two new ones that they were old copies

**How it showed.** n4 and n5 joined while n3 was down. All but n3 were lost, n3 was recovered, and two new machines got the ids 4 and 5. When n1 returned, every range stopped, in two runs of four. If the old n4 had moved, n1 never heard the new one.

**Found by.** An independent attack on the fixes of `larch recover`.

**Cause.** A reformed directory may give out an id again. n1 remembered the incarnations and the address of the node that had it before, and took them for the new one's.

**Fix.** A node that joins a reformed directory counts its incarnations from that generation, so they are the later. And a published address lapses with its generation, like [a token](given-up-token-returns.md). A node that is really there claims it again.

**Test.** `TestAnIDThatIsGivenOutAgainInheritsNothingFromTheNodeThatWasGivenUp`.

**Cost.** A node that moved without the survivor's knowledge must find a seed once more.

**Tried and failed.** By reading: skipping ids at each reform, as for ranges, would soon use up the twelve bits that an epoch has for the node that reformed it.
