# In a long run, carts expired late every 30 s

**Found by** the first 40-minute run of carts, at 18,000 a second. From minute 15, when carts began to expire, up to 1,778 answers in ten seconds showed a hold more than 2 s after its ttl.
No count was wrong. Short trials had shown only CPU "in bursts", whose cause we had not found.

**Cause.** A leader [surveys each range](../cart-driver.md) for the carts that fall due within 30 s, and began the next survey 1 s before the first that it had left out.
A survey decoded every open cart, at 1.4 µs each. All of a node's ranges had begun together, and so came due together. With two million open carts their surveys took 2.6 s of the one worker.

**Fix.**

| Change | Gain |
|---|---|
| A survey begins with a quarter of the time in hand | It may take 15 s. A fixed lead of that length would have surveyed without end wherever ttls are shorter. |
| It looks a minute ahead | It comes every 45 s, in place of 29. |
| It skips a record's lines, unless it is looking for unsettled ones | Those were half of its time. |

We did not add a stored index by deadline. It would cost each cart three more pairs on every replica, where the survey now costs its leader about as much as one.

**Test.** `TestSlowSurveysMakeNoExpiryLate`.
