# A seed failed once in fifty runs

**How it showed.** Seed 157 now and then said that a node had waited for its disk in a timer. Otherwise it passed, with the same trace up to there.

**Found by.** A run of `TestBatch`.

**Cause.** The simulator's. Since [some seeds cut runs into tiny files](../../docs/testing.md#the-simulator), a pass can write 32 MiB to Pebble between two flushes. Pebble then flushed by itself, on a goroutine of its own,
and its write was put down to whatever the simulator was running.

**Fix.** The simulator lets Pebble gather 512 MiB. No check, seed or draw has changed.

**Test.** `TestATamedPebbleDoesNotFlushByItself`, which failed before.

**Cost.** None. **Tried and failed.** Nothing.
