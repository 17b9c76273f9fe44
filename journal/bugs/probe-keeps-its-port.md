# A test's node could find its own port in use

**How it showed.** One run of the suite failed on busy cores: a node of a new cluster could not listen on the port that had just been chosen for it.

**Found by.** Continuous integration.

**Cause.** A port was found free by listening on it for a moment. A node that another test was starting just then got a copy of that socket, and kept it until it had begun its own program.

**Fix.** A port is free if a connection to it is refused.

**Test.** `TestAPortThatWasFoundFreeIsNotKeptByAChild`, which failed before.

**Cost.** `larch dev --base-port` no longer notices beforehand a port that it may not listen on; the node says so. **Tried and failed.** Nothing.
