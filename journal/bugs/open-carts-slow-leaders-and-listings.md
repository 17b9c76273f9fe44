# Millions of open carts made new leaders late, and listings fail

**How it showed.** Beside six million open carts in one range, `STOCK.HOLDS` of one hold took up to 3.8 s, and of 3,600 was always `TRYAGAIN`. After a change of leader, a cart was held 1.6 to 1.8 s past its ttl,
and more with every further million. A roll had commands refused, and a crowd of 300,000 took 13 s beside three million other carts, where it took 4.8 alone.

**Found by.** An independent review of the limits, on real processes.

**Cause.** Carts are stored by name. A listing, and each of a leader's surveys for what is due, read all of a range's open carts, at 0.4 s of a core for each million.
A new leader expired nothing until its first survey had ended, and a node's surveys took turns.

**Fix.** [Each file of carts lists its pages by deadline and by key](../indexes-of-carts.md). A survey does bounded work, and goes on where the last has ended.
That listing now takes 4 to 7 ms, and the cart is free within 0.3 s.

**Cost.** Checkout takes 0.8% more CPU, which is within the spread of the runs. The files of carts are about a tenth larger.

**What remains.** [A million carts that fall due together](crowd-of-carts-expires-late.md) are still late.

**Tests.** `TestANewLeaderAndAListingReadNoneOfTheOtherCarts`, `TestTagsFindWhatAScanDoesWhateverBecomesOfTheFiles` and the others in `apply/survey_test.go`;
`TestNoExpiryIsLostHoweverLittleMemoryTheDriverHas` and `TestWhatIsDueNowDoesNotWaitForTheBacklog`.
