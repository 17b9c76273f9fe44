# A repeat that waited on the caller's machine, behind a socket that the node did not read, was applied again

**How it showed.** Twenty repeats at the end of a long pipeline were sent within the window. The node stopped reading, and they reached it only after the window. All applied again.

**Cause.** Input was as old as its arrival, but TCP holds bytes back at the sender while the receiver's socket is full.

**Fix.** While [a look at a socket](two-pauses-count-twice.md) finds a backlog, it vouches only for bytes that lie 8 MiB beyond what has come. That is twice what Linux lets a sender's socket hold.
It ends once the socket has been clear for five looks.

**Test.** `TestAStandingBacklogIsNoOlderThanItsWait`, the scenario `gates`, and the recorder's fault `backlog`.

**Cost.** A client that keeps a backlog standing, and gets less than 8 MiB through in an id window, has writes refused with `TRYAGAIN` until the backlog clears. At the default window that is 14 kB/s.

**Tried and failed.** Nothing.

**Found by.** An independent review.
