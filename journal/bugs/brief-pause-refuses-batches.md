# A brief pause had a steady client refused for a minute

**How it showed.** With an id window of 30 s, a node was paused for 6. A client that sent 30 commands every 100 ms had every write refused from 24 s to 63 s after that.
So had a new one, for nearly two minutes, after the node had refused handshakes for 20 s.

**Found by.** An independent attack on [the fix for narrow links](backlog-on-narrower-link.md).

**Cause.** Batches look like a backlog, and were doubted for ten times as long as any standstill. They kept its timestamp meanwhile, so it was the doubt that made them older than the window.

**Fix.** That doubt follows only standstills, or lockouts, that have used up four fifths of the window. At the default window, two minutes of it could not have refused anything after a shorter one.
The leap of cluster time that follows a partition is not added to a lockout for this.

**Test.** `TestTheDoubtAfterABriefStandstillMakesNoCommandTooOld`, which failed before, and `TestALockoutAndItsLeapDoNotAddUpToALongDoubt`. On real processes nothing was refused after the pause, and only the first writes after the lockout.

**Cost.** After a shorter standstill, a backlog on a link of under 2 Mbit/s looks new again after a second. It can [count twice](backlog-crosses-slow-link.md) if that link delays it for the rest of the window, as it could with no standstill at all.

**What is left.** [Large batches](brief-pause-refuses-large-batches.md).
