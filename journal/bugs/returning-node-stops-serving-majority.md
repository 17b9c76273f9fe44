# A node's return stopped a cluster that was serving

**Found by.** An independent review under faults.

**How it showed.** B ran briefly on a clone, which only C met. C crashed, B fell back, and A and B served. When C returned, every
range stopped.

**Cause.** C published the run that it had met, so A refused B too. C could not vote without B's answer, and B is rebuilt only
once its ranges are served.

**Fix.** A witness publishes nothing of a node whose answer it awaits. [The earlier fix](two-seeds-stay-recovering.md) held
back only where the old folder led the directory.

**Test.** Scenario `returning-witness-lets-majority-serve`.

**Cost.** The ranges serve on two replicas until an operator stops the old folder and excuses it.
