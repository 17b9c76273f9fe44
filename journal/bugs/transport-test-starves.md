# A test of the transport failed on busy cores

**How it showed.** `TestMessagesArriveWholeAndInOrder` said that no message came, in one run of the suite under a load of about 130. With 24 copies on two cores, under the race detector, it did in 5 runs of 72.

**Found by.** Our own repeated runs of the suite.

**Cause.** The test was wrong. Its receiver can take over two seconds with a message of 16 MiB, and reads nothing meanwhile. The sender then gives the connection up and drops what is queued, as it is meant to.

**Fix.** The sender's watchdog is kept out of this test. Its messages, checks and limits are the same. Other tests hold what the watchdog does.

**Test.** The same 72 runs all pass.

**Cost.** None. **Tried and failed.** Nothing.

**A second cause.** With 60 copies on one core, all 60 failed: the 16 MiB took longer than the 20 s that the test allowed a message. That limit measured the machine.
A message is lost only with a reset of its link, so the test now waits for the message or the reset, and allows three minutes for all. The same 60 pass.
