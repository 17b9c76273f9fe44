# A seed failed for want of answers to commands that it had never sent

**How it showed.** Seed 200123 ended with "a healthy cluster answers" not true within a minute. Every range had a leader, and the trace had no command from after the faults.

**Found by.** A run of new seeds.

**Cause.** The workload has a bound on its open requests. Those that the faults had lost filled it, so the one burst that the check waited for sent nothing.

**Fix.** The check first waits for those to end. It still requires an answer to the next burst.

**Test.** That seed, on that commit.

**Cost.** None.
