# Transfers expired with both keys in reach

**How it showed.** The range of their names had no majority for 66 s.

**Found by.** An independent review of retail work.

**Cause.** The minute ran by that range's clock, also while it could do nothing.

**Fix.** From format 10 only a driver that has led the range for a minute, and still lacks a reply, has a transfer expire. Otherwise it gets five more seconds at a time.

**Cost.** Each change of leader starts the minute again, so a transfer with a silent key can hold its other lines for longer.

**Test.** `TestATransferExpiresOnlyForASilentLine`.
