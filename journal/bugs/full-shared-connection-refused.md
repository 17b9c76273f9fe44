# A shared Redis connection whose socket was always full was refused every few seconds

**How it showed.** Sixteen callers on one connection each sent `STOCK.HOLDS` and a `SET` of 4 kB, and awaited the replies. With no fault, a fifth of the commands got `TRYAGAIN`. No answer was wrong.
It took a library that gives no name, or none that Larch knows, with about 32 KiB always unread, and fewer than about 6,500 commands served in a second.

**Found by.** Mending [the common case](shared-connection-refused.md).

**Cause.** The node saw just what it would of one long pipeline, whose rest waits on the client's machine. That must be refused after 2.5 s, or its library sends it again.

**Fix.** The two look alike only while the node answers. So when a nameless backlog that writes has lasted for half its time, the node withholds its replies and goes on serving. Callers who await theirs then send no more, the socket runs dry, and the backlog ends.
A pipeline goes on regardless. The replies leave as soon as all has been read, or the connection can do no more, or they reach 1 MiB, or three quarters of the time have gone.

**Test.** `TestASharedConnectionThatKeepsItsSocketFullIsNeverLate`. It now has a server and callers; it used to feed the dating of a backlog alone, to which nothing answers.

**Cost.** Every 1.25 s, such callers wait up to twice as long as usual for one reply. Some replies to a nameless pipeline that takes over 1.25 s to read come up to 0.6 s later.

**What is left.** [Callers who are slow to serve](slow-shared-connection-refused.md).
