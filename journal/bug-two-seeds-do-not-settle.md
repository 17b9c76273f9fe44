# In two more seeds the cluster does not settle

**How it shows.** At `a124f0c3`, seeds 32004666 and 32005302 have not settled a minute after their faults. Each names a replica of the directory that is not current.

**Found by.** The 36,487 new seeds before the release. [One other](bug-survivors-lose-power-in-recover.md) failed.

**Cause.** Not traced. The replica that is named need not be the one at fault.

**Test.** None yet. The seeds were of code that did not land, so it needs a scenario.
