# `larch dev` hung on a copy of a folder with a removed node

**How it showed.** It said nothing for five minutes, with every node frozen, and then failed.

**Found by.** An independent review of the operator's tools.

**Cause.** The removed node answered the recovery's survey, and exited once a seed had refused it. The recovery waited for it to restart.

**Fix.** A recovery gives a silent node that is removed only 5 s. If it has not committed by then it thaws the others, and `larch dev` runs it again.

**What failed.** We first passed over such a node only after the commit. It exits before the freeze. To leave it out of the survey would pass over the last copy that it may hold.

**Test.** `TestDevResumesWithoutARemovedNodeAndWithAnEmptiedFolder`.
