# A repair made a node without a region a voter

**How it showed.** The west's only node came back with a new disk and stopped again. Every range took as its third voter a machine in the east that had joined without `--region`. The east then confirmed 8 sales alone, and 6 or 7 were lost with it. No release had this.

**Found by.** An independent review of the changes to survival, on real processes.

**Cause.** `widen` had been changed to take any node in service, so that repair never wedges. Only the copysets' pools knew that a node without a region is given nothing. Its empty region had no voter yet, so it even ranked first.

**Fix.** `Regions.Admit` says which nodes may be given a range, and the pools, repair and the demand all ask it.

**Test.** `TestNoRepairGivesAVoteToANodeWithoutARegion`.
