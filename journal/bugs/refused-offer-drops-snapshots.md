# A refused offer threw away snapshots that were about to resume

**Found by** an independent review of storage.

**How it showed.** A returning voter needed 96 snapshots, and was twice cut off for 6 s. Within a second of each healing it discarded up to 35 MiB. It was sent 306 to 356 MiB for 260.

**Cause.** Any refused offer ended every transfer that had been silent for 4 s. But when the receiver's own link was broken, all its senders are silent, and an offer often arrives before they resume.

**Fix.** A silent transfer gives way at once only to an offer of its own keys. Any other refusal shows only that the receiver can be reached again, so the sender has 4 s from then in which to be heard.

We did not simply leave other transfers alone: a dead sender could then hold all 32 places, or the disk's room, for two minutes.

**Cost.** The places and the room of a dead sender's long transfers are freed up to 4 s later.

**What remains.** Six later runs were sent 264, 264, 283, 291, 297 and 327 MiB. In the last, the node discarded 50 MiB within a second of one healing. That was not traced.
By reading, a transfer that had lasted less than the cut is given up, and so is one whose range has a new leader.

**Test.** `TestASilentTransferOutlastsOffersForOtherKeysOnlyForAWhile`.
