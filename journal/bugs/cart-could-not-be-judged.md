# A run of chaos failed because one cart was too large to judge

**How it showed.** Once, with delays and under the race detector, when half of all commands ended unknown.

**Found by.** [`larch chaos`](../review-of-the-hot-path.md).

**Cause.** By reading; that history was not kept. The search takes 64 attempts on a cart. A customer makes at most 30, but the final audit repeats each sale until it is answered.

**Fix.** In a longer history, an unanswered attempt stands for its unanswered repeats.

**Cost.** None for the product.

**Test.** `TestACartIsJudgedHoweverOftenItWasRetried`.
