# Two tests failed on starved cores

**Found by** CI, and an independent review of the tests. Both causes were in the tests.

**`TestWaitingCommandsKeepNoMoreThanTheyHaveClaimed`** sends 16 MB of blank lines and then `INCR last`, and waits for that command's call.
An `INCR` has a third of the port's timeout, counted from when its backlog began. Under the race detector on a starved machine, the reading took longer.
The port rightly refused the command untried, and no call came. The test is of memory, so its commands now have no deadline to speak of, and it waits for the call itself.

**`TestDevResumesAFolderAndItsCopyInTurn`** stops `larch dev` and starts it again on the same ports. A cluster keeps others off its ports only while its process runs,
so another test's cluster could draw one in between. The test now claims the ports for its whole length, as do all that start `larch dev`.

**Cost.** None in the product.
