# A refused offer threw away snapshots that were about to resume

**Found by** an independent review of storage.

**How it showed.** A returning voter needed 96 snapshots, and was twice cut off for 6 s. Within a second of each healing it discarded up to 35 MiB. It was sent 306 to 356 MiB for 260.

**Cause.** Any refused offer ended every transfer that had been silent for 4 s. But when the receiver's own link was broken, all its senders are silent, and an offer often arrives before they resume.

**Fix.** A refusal shows only that the receiver can be reached again, so a silent sender has 4 s from then in which to be heard.

We did not simply leave other transfers alone: a dead sender could then hold all 32 places, or the disk's room, for two minutes.

**The first fix had an exception:** a silent transfer gave way at once to an offer of its own keys. Six runs were then sent 264 to 327 MiB, and the last discarded 50 MiB within a second of one healing.
A build that logged each failed transfer showed why, in two runs of four. Transfers that had lasted 13 s were ended by that exception, as the link came back.
A leader goes on with a snapshot after it has passed the range on, and the new leader offers one too, which is refused again and again. So an offer of the same keys proves no death, and the exception is gone.
Four runs were then sent 272 to 286 MiB. The rest is [by design](../large-snapshots.md#resuming): a transfer that is younger than the cut is given up, which loses less time than the cut took.

**Cost.** The keys, the places and the room of a dead sender's long transfers are freed 4 s after the first refusal, and 5 s after its death at the soonest. That was 4 s after its death.

**Test.** `TestASilentTransferOutlastsOffersOnlyForAWhile`.
