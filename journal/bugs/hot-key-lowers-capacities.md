# A hot key whose commands are costly lowers its leader's capacity for minutes (open)

**Found by** an independent review of leadership, on real processes. It costs capacity, and no answer.

**How it shows.** Three clients read one value of 12 KB for 12 s, faster than its leader could serve it. That node's capacity fell to 0.43, and was still there 20 s after the key had cooled.
377cd68f fell to 0.8 and was back by then, but gave up twice as many other commands meanwhile. Hot keys of cheap commands lower nothing.

**Cause, by reading.** A node tells a hot key by the commands that it serves, and costly ones lower that count. [Its capacity then falls every 2 s](shared-machines-pile-up-leaderships.md#refusals-are-not-lateness), and is held for five minutes.

**Why it stays.** The fall is what moves the node's other ranges out of harm's way. A lowered capacity rises within seconds as soon as a neighbour is pressed, so until then the others are carrying its share without trouble.

**Test.** None.
