# Open: a shared Redis connection whose socket is always full is refused every few seconds

**How it shows.** Sixteen callers on one connection each send `STOCK.HOLDS` and a `SET` of 4 kB, and await the replies. With no fault, a fifth of the commands get `TRYAGAIN`. No answer is wrong.
It takes a library that gives no name, or none that Larch knows, with about 32 KiB always unread, and fewer than about 6,500 commands served in a second.

**Found by.** Its developer, while mending [the common case](bug-shared-connection-refused.md).

**Why it is open.** The node sees just what it would of one long pipeline, whose rest waits on the client's machine. That must be refused after 2.5 s, or its library sends it again.

**Test.** `TestASharedConnectionThatKeepsItsSocketFullIsNeverLate`, which is expected to fail.
