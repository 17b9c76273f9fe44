# A Go cart is named after one of its keys, and its hold is an id on each

**The problem.** `ReserveCart`, `CommitCart` and `ReleaseCart` built carts from single holds, with claims and probes, and had
[two](bugs/unclaimed-sale-meets-release.md) [open](bugs/refused-repeat-keeps-added-line.md) wrong answers. They now use the cluster's carts. But the names differ:

- A hold belongs to its keys. Two stores may both use `order-1`, and the Go example used `cart-7` on new keys at each run.
- A cart's name belongs to the cluster, and must begin with the token's prefix.
- Callers were told to record only the hold and the keys, and may end the cart from another process, under another token.

**The options.**

| The cart's name | What goes wrong |
|---|---|
| The hold | A token with a prefix may not use it. Two stores collide. |
| The token's prefix, then the hold | Two stores under one token collide. Another token finds no cart. |
| The first key's folder, then the hold | The same within a folder, and a cart that spans folders has several names. |
| One of its keys, then the hold (built first) | See below. |
| The same, and the client marks each key with a refused `RESERVE` | Claims again: n more writes, and false refusals in the metrics. |
| **The same, and each line's own write records the hold as an id** | An id for each line, as a single hold has. |

**What failed.** In the first build a named reserve read the n names that its keys could give, so that a repeat with more lines met the first cart.
We knew that a repeat without the naming line would make a second cart, and called that a limit. An independent review ran 30 carts of three lines:

| | With single holds | The first build |
|---|--:|--:|
| Sold, then reserved and sold again with one line left out: keys sold twice | 0 | 10 |
| Sold as a smaller cart, then not found, and at last reported as released | 0 | 11 |

Once a cart had ended, nothing on its other keys led to it. No choice of name mends that without making disjoint carts collide.

**The design.** A cart whose name ends in `#hold=H` uses H as an id on the key of each line. The write that the line takes anyway stores the cart's name
under that id, and a line whose id is another's refuses with `CONFLICT`. So a hold is used once on a key, `STOCK.STATUS` finds the cart from any key, and
`STOCK.RELEASE` of one line is an error and not a false `OK`. It takes no further round, so a named reserve of 256 lines fell from 16.5 ms to 8.5, beside
8.9 and 8.3 for an unnamed one (medians of 21, on a busy machine).

An unnamed cart needs none of that: its made-up hold is its name, and it leaves no ids on its keys.

The naming key is drawn by a hash of the hold. With the least key, a product that is in every cart could have every record in its range.

**What old programs lose.** A cart's lines can no longer be extended, sold or released one by one. Each way of trying is an error, but for two:
`CommitCart` of some lines releases the others, and `Do(Release(…))` of an unnamed cart's line succeeds as for any unknown hold.
