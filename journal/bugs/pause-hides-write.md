# A pause in a pipeline hid its write, and go-redis sent it again

**How it showed.** A pipeline of an `INCR` and 6,500 `GET`s paused for 50 ms on its way, just between two commands. The `INCR` applied four times.

**Found by.** An independent review of the ports.

**Cause.** All that came before the pause had been answered, so the rest was taken for a new pipeline that only reads, and was slowed past the library's timeout.

**Fix.** For [a library that sends a pipeline again](long-pipeline-counts-four-times.md), a write counts until its connection has been silent for 2.5 s.

**Test.** `TestAPauseInALibrarysPipelineDoesNotHideItsWrite`.

**Cost.** On such a connection, a pipeline of reads that soon follows a write is refused after 2.5 s, and not slowed. A library that is not recognised is [not covered](long-pipeline-outlasts-library.md).
