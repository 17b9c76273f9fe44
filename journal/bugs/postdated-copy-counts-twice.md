# A copy that was dated ahead became valid once its id had been forgotten

**Found by** an independent review of the clients, on real processes, with an id window of 10 s.

**How it showed.** The ticks stood still for 45 s. A package then dated a sale 45 s ahead, and a proxy held that copy for 48 s. The caller repeated the sale, and the held copy applied too: 100 less 1 left 98.

**Cause.** A connection trusted its estimate for a minute, whatever the window. A node refuses a date that is ahead only until the ticks reach it.

**The first fix** had a connection ask for the tick again after seven ticks, which is how much longer than need be an id is kept. But a connection learnt of a shorter window only when it next asked.
So the same script still counted twice if the window had been cut after the till connected.

**Fix.** The estimate is gone: a date is the last tick that its connection heard. Such a date cannot be ahead, whatever the window and the ticks have done.

**Cost.** A date is too early by the age of its tick. With a window of under five minutes, a write that follows a silence may have only a fifth of it for its repeats.
In a review's sweep of lost replies, 35 of 216 sales then ended as unknown with a window of 10 s, 4 of 159 with 15 s, and none of 33 with a day. None had before.
Asking after two fifths of the window would have kept the half. But an earlier review's script then could not get its first copy out before its cut, on a crowded machine.
If the window has been shortened unawares, a quiet till's first write can be refused once. It is then dated anew, or ends as unknown if it was in doubt.
That refusal has the connection ask for the window. At first it did not, and an independent review showed a till whose every sale was refused once.

**Tests.** `TestAWriteAfterAnIdleSpellIsDatedByATickThatWasHeardAndIsNotOld` and `TestAConnectionLearnsOfAShorterWindowWhenItsDateIsRefused`.
