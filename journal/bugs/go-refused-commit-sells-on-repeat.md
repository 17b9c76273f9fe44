# A `CommitCart` that found no cart sells on its repeat

**How it shows.** `CommitCart` by hold and keys gets `ErrNoHold`. `ReserveCart` then makes the cart, and the same commit sells it.

**Found by.** An independent review of the fixes.

**Why the repeat cannot be refused.** These calls have no version. Take two histories, each of a commit, a reserve and a commit with the first one's arguments.
In one, the last call repeats the first, and should get its answer. In the other, a worker that has crashed asks by a commit whether the order was sold, as it is told to,
reserves, takes the payment, and has another process sell by hold and keys, as is promised. Every request is the same, and the second history needs the sale.

**What was tried.** A receipt for the refusal [left confirmed carts unsellable](go-cart-unsellable-after-early-commit.md). Exempting only the `Cart` that `ReserveCart` returned would still do so
in the second history. Refusing the reserve would fail every order whose payment service polls for its cart. So `NOHOLD` records nothing, just as for a single hold.

**What is mended.** A commit in doubt could arrive late, and sell after its repeat had got `ErrNoHold`, with no further call. The client now sends no commit for a cart that it has not seen.
So after `ErrNoHold` only a later call can sell, and that says so. A commit by keys with quantities costs one more read.

The exception used to go by the cart's name, so `CART.COMMIT` and `CART.SELL` of a `#hold=` name sold on their repeats too, by any interface. Those have versions, and now stay refused.
Only the commit of a `CommitCart` is marked as an inquiry. A node marks it for the last release's client.

**Tests.** `TestOnlyAnInquiryLeavesItsRefusalUnrecorded`, `TestTheLastReleasesCommitCartIsAnInquiry`, `TestNoCommitIsSentForACartThatWasNotFound`, and `TestACommitThatFoundNoCartStaysRefused`, which was expected to fail. `TestFormat10KeepsBugsThatFormat11HasMended` has what remains of the bug.

**Ended** by deleting that API: two histories could not be told apart because its calls had no versions. From format 11 a range ignores the mark of an inquiry, so the last release's client is bound too.
`TestACommitThatFoundNoCartStaysRefused` and `TestTheCartsOfTheFormerAPICanBeEndedButNotBegun` pass.
