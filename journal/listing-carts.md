# A page of carts ends before a cart that it would have to wait for

## The problem

Nothing showed which carts were open. A store's range has up to 400,000, among the deletions of millions that have ended, and checkout must not wait for a listing.

A record also does not always say what its caller has been told. A reserve is answered once its keys agree, before the record has their note. `CART.GET` waits for such a cart.

## The choice

A page takes an excerpt of the tree of carts, and another worker reads it. It looks at no more than 65,536 pairs, counting lines and deletions. None of the other options was built.

| Option for an unsettled cart | Why not, or why |
|---|---|
| List the record as it stands | A caller that was told `OK` for version 2 could then be shown version 1 (mutant `listing-shows-an-unsettled-cart`). |
| Wait until all the page's carts are settled | A busy range always has one that is not. |
| Mark it, and have the router send a `CART.GET` | That is a second kind of request in a listing, and a token may be refused it. |
| **End the page before it. The page that begins at its name waits for it alone.** | **Chosen.** Each page is of one moment, and the router needs nothing new. |

The same rule serves a cart that should have expired, and one that must ask its keys after a recovery. Its price is that a cart which needs a dead range fails the listing, as it fails `CART.GET`.

## Wrong guesses

- **We first passed over an ended cart that still owed writes.** A reader could then see no open cart, and afterwards see its units held. Such a cart is now awaited too.
- **We thought that a node of the last release would refuse the new read as unknown.** It takes every op from 16 on for a write, missed a write's last fields, and dropped the whole message with any
  other calls in it. The caller got `TRYAGAIN` after 3.75 s. A later read is now encoded with those fields, and that node answers `ERR` at once.

- **We thought that short waits would not add up.** An independent review listed 3,000 carts beside 50 new ones a second, with 60 ms between regions, and got `TRYAGAIN` in eight tries of eight. Each wait let
  new carts begin. A listing now awaits only the steps that had begun when it came to the range, and passes that time from page to page. Keeping it for one page alone did not help.
- **We then left out a cart that ended during a listing,** though its units were still held. The simulator's checker [took that for a wrong answer](bugs/listing-runs-ahead-of-keys.md), and it was.

## What it costs

One range had 394,459 open carts of two lines, among two million that had just been sold. Three nodes and the caller shared four cores of a busy machine. These are medians in ms, from two rounds.

| Carts listed | Go client | gRPC | Redis | Command line, as JSON | Python | TypeScript |
|---|--:|--:|--:|--:|--:|--:|
| 10 | 0.2 to 3.0 | 0.6 to 0.8 | 0.6 | 43 to 63 | 1.0 | 1.1 |
| 10,000 | 14 to 15 | 17 to 20 | 21 to 34 | 140 to 200 | 59 | 27 |
| All | 640 to 680 | 720 to 1,050 | refused, as over 32 MiB | 4,000 to 4,400 | | |

The packages had one round, and the command line's time includes decoding its output. A whole listing by the Go client takes the nodes 1.2 µs a cart.
Beside one listing after another, the median write to that range went from 1.2 to 1.5 ms, and from 2.0 to 2.2 ms. The slowest of 3,000 went from 12 to 18 ms, and from 11 to 47 ms.
