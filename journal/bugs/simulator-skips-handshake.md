# The simulator delivered a message that had had no handshake

**How it showed.** Seed 608519 failed: a node was displaced by a staging copy of itself.

**Found by.** Our own run of new seeds. It fails on `0ee2d1f` too.

**Cause.** The simulator was wrong. It checked a sender's address as a message was sent, and not at all if the receiver had yet to join. So a copy's heartbeat reached a node that joined while it was on its way, and that passed the news on.
A real node refuses every connection until it has joined, and then one from an address that is not on record.

**Fix.** A message that was sent before its receiver listened has its handshake as it arrives.

**Test.** `TestWhatIsSentBeforeAPortListensStillNeedsItsHandshake`, which failed before. The seed passes, and its checks are unchanged.

**Cost.** None. **Tried and failed.** Nothing.
