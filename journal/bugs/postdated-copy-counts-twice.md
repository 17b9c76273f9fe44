# A copy that was dated ahead became valid once its id had been forgotten

**Found by** an independent review of the clients, on real processes, with an id window of 10 s.

**How it showed.** The ticks stood still for 45 s. A package then dated a sale 45 s ahead, and a proxy held that copy for 48 s. The caller repeated the sale, and the held copy applied too: 100 less 1 left 98.

**Cause.** A connection trusted its estimate for a minute, whatever the window. A node refuses a date that is ahead only until the ticks reach it.

**Fix.** A copy is taken while its stamp is less than a window beyond its date, and an id is kept until the horizon is a window and seven ticks beyond its command. So a date may be seven ticks ahead.
A connection now asks for the tick again after that long, or after a minute if that is less.

**What stays.** A connection learns of a shorter window when it next asks, or repeats a write. Until then, a window that was cut to under 86 s leaves this gap.

**Test.** `TestAWriteAfterAnIdleSpellIsNotDatedAheadOfTicksThatHaveStoodStill`.
