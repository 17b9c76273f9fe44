# Bugs that later reviews found in d5ea168d

Each was repeated on real processes. [A patch](patches/later-finds.patch) keeps their scripts. [The list of bugs](bugs/README.md) says what became of them.

## cut-off-undo-takes-back-twice

LOSS (wrong counts).

**Takes:** one `larch undo` is cut off from the cluster for 30 s, with an id window of 2s. No second run. The default window is safe.

**Shows:** it exits 0 with "Reversed 40,000 keys". 1,024 keys, as many as it has in flight, were taken back twice: 400 where 500 is right.

**How often:** 2 of 2. Control (the same cut, the default window): none.

**Cause (by reading):** `persist` (cmd/larch/internal/bulk/import.go:241, called at undo.go:271) resends after `ErrUnknown` for a minute, each time with a fresh stamp. `mayBeRecounted` (internal/statemachine/apply/recount.go:38) ignores the undo's own event. That gap is shared with the known `woken-undo-takes-back-twice`; a fix that only fences a second run would miss this one.

## cut-undo-takes-back-twice

LOSS (wrong counts)

**It takes** one run of `larch undo`, whose link is cut for 49 s, with an id window of 12 s. By reading, the window must exceed the client's timeout of 10 s, and ids must be forgotten within the minute of retries. With a window of 2 s it ended safely with `STALE`.

**What shows:** 1,024 of 40,000 keys are taken back twice, and it exits 0. 2 of 2. The control, with the default window, has none.

**Cause:** `persist` calls `Do` again after `ErrUnknown`, each time with a fresh stamp, whatever the window (cmd/larch/internal/bulk/import.go:241). Only the id stops a second application, as in the known `woken-undo-takes-back-twice`.

## feed-wait-escapes-prefix

WRONG ANSWER (a token reads outside its prefix)

**It takes** `FEED.READ cursor WAIT n` on the Redis port, with a cursor whose span begins before the token's prefix and whose sweep has come into it. The script makes one from the token's own cursor, which has only a CRC. No fault.

**What shows:** a read token for `s17/` gets the event of `s16/kettle`, with its id and counts. 3 of 3. Without `WAIT` (the control) it gets `NOPERM`.

**Cause:** only the first request is checked (internal/server/resp/execute.go:105), and its key is `max(Start, Key)` (internal/base/command/feed.go:126). The next poll begins at `Start`, unchecked (internal/server/resp/feed.go:93). By reading, gRPC and the Go stream check each poll.

## go-feed-read-ignores-timeout

OTHER (minor)

**It takes** `WithTimeout(300ms)`, and a `FeedRead` while its range has no majority.

**What shows:** it returns after 5.0 s. 2 of 2. The control, `StockGet`, takes 0.3 s.

**Cause:** `Gather` always uses `DefaultTimeout` (internal/routing/router/pages.go:195).

## grpc-errors-unlike-schema

OTHER (two minor ones)

**It takes**, by gRPC, a cart with 200 short lines; or a `Set` of 3.5 MB. No fault.

**What shows:** 134 lines are named, "and more". The `Set` gets `RESOURCE_EXHAUSTED` without `ERR`. 2 of 2; the control (100 lines, 2 MB) passes.

**Causes:** `abridge` (internal/server/clientapi/errors.go), on purpose, for the size of trailers; internal/server/rpc/request.go:137.

Seen once besides: gzip is refused without `grpc-accept-encoding`, as design.md suspected.

## incr-waits-behind-feed-read

OTHER (a late answer, and a refusal on a healthy cluster)

**It takes** an `INCR` behind a `FEED.READ … WAIT 10000` of a quiet feed, on one connection, as libraries that share a connection send them. No fault.

**What shows:** the `INCR` is answered after 10.0 s and not within 0.83, and then with `TRYAGAIN`. 3 of 3. With the `INCR` first (the control) both are answered at once.

**Cause:** the wait is dropped only if the connection was hurried before the read began (internal/server/resp/feed.go:73). A later write waits outside the pipeline (quota.go:127), does not end the wait, and is late when its turn comes.

## interrupted-recover-leaves-carts

OTHER (stock stays held).

**Takes:** `larch recover` loses a cart's record, whose line is in a surviving range. It gets Ctrl-C after the nodes have taken the plan, and is run again, as the manual says.

**Shows:** the first run ends with only "context canceled". The second exits 0: "There is nothing to recover". Over a minute after a cart of 20 s, 7 of 10 units are still held, `CART.GET` is null, and `CART.RELEASE` says `OK` and frees nothing. Neither run mentions carts. By reading, `verify` would report it and `verify --mend-carts` would mend it; neither was run.

**How often:** 2 of 2. Control (not interrupted): nothing is held.

**Cause (by reading):** `mendAfter` (cmd/larch/recover.go:94) mends only if this process carried out a round itself. Nothing durable says that a mend is owed.

## kill-resends-set

WRONG ANSWER. The same cause as the known `kill-doubles-incr`; a fix of that must cover `SET` and `SET NX` too.

**Takes** go-redis at its defaults, single `SET`s (no pipeline, no timeout), and `kill -9` of its node with a prompt restart.

**Shows** in five kills: 70 confirmed writes of another caller undone by a resent `SET`, and 75 `SET NX` on new keys answered null although they stored their value.
Control, the same kills with `MaxRetries: -1`: none.

**Cause** The reply dies with the node, go-redis sends the command again, and each copy gets a new token (internal/server/resp/pipeline.go:279).

A new storm counted go-redis's copies. It had one register without an order: it had a resent write, and had an order once each copy counted as a write of its own.

## verify-fails-among-merges

OTHER. `larch verify` fails on a sound cluster. It probably explains an earlier slow run of it.

**Takes** no fault: merges while it runs.

**Shows** `r1475: no checksum from n2, n3` after 31 s; it passes at rest. Runs take about 1, 11, 21 or 31 s.
It failed in the script's one run at this size (on cores shared with a storm), and once in a storm's calm. With 600 ranges and four mergers it only stalled. **The control has not been run.**

**Cause**, by reading. A range is merged away before its followers' checksums are collected, so its leader waits out `verifyTimeout`, 10 s (internal/multiraft/host/verify.go:17).
The client counts as progress only a rise in the settled ranges, which merges lower. So after 15 s it gives up (internal/server/adminclient/verify.go:57-60), with the last round's finding about a range that has gone.
