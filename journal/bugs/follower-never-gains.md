# Under large writes a follower took minutes to catch up

**How it showed.** One client wrote 55 MiB a second. A follower that had been cut off for 15 s was 331 MiB behind a minute after the cut had healed, on a network that could carry far more.

**Found by.** An independent review of the core.

**Cause.** While a follower was behind, all that it was sent counted against a pace of 64 MiB a second, new entries too. It gained only the difference, and at that rate of writes nothing.

**Fix.** As many entries as were added since the last message go unpaced, as they would to a follower that kept up. The same follower was level after 20 s.

**Test.** `TestAFollowerGainsAtThePaceHoweverFastWritesCome`, which failed before, and also requires that the pace is kept.

**Cost.** A follower that is catching up takes the pace on top of the writes. **Tried and failed.** Nothing.
