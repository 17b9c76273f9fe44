# A cart stays held past its ttl while its record's range has no majority (open)

**How it shows.** The range of a cart's name is down. Its lines stay held in ranges that serve, until that range is back. If only a line's range is down, the other lines are freed on time.

**Found by.** An independent review of the promises.

**Why no line may expire by itself.** In one history the record's range fails with the cart open. In another it first commits the sale, and a second line has sold its share. The first line's range sees the same in both.
To free its units in the second history lets another customer take goods that are sold.

**What was weighed.** A round that pins every line before a commit would free the lines of carts that nobody had begun to sell. It adds a write for each line to every sale and extension, and the pinned lines would still wait. It was not built.

**Test.** Scenario `known-issue-cart-stays-held-without-its-record`.
