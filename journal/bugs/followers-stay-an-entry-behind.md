# Followers of a range with a trickle of entries were behind more than half of the time

**How it showed.** One simulated seed of 2,000 never had a moment, in 60 s, at which every replica of every range was current.

**Cause.** No follower was stuck. The seed's id window was 8.9 s, so a tick came every 885 ms. The directory logged each, and three ranges with long holds logged a mark for each. A follower hears of such an entry's commit by a heartbeat,
about 300 ms later. It then kept the entry for 200 ms more, to apply it together with others. Each range was thus behind for over half of each period, and seven of them, with their routine checksums, left no gap.

**Fix.** A heartbeat that brings a commit ends the batch. A leader sends heartbeats when no entries are flowing, so there is nothing to wait for. Busy ranges batch as before.

**Wrong guesses.** That followers held the entries for their leader's saves: this seed shipped none. Then that the marks would never stop: they stopped at 121 s, as they should have.

**Test.** The scenario `idle-follower-applies`. With the fix turned on only after the seed's faults had ended, the seed settled.
