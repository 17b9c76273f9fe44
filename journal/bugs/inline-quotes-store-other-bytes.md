# An inline command stored other bytes than it does in Redis

**How it showed.** In a text file for `redis-cli --pipe`, `"caf\xc3\xa9"` was stored as `cafxc3xa9`, in keys too. Between single quotes backslashes were eaten, and a tab became part of a word. Each was answered `OK`.

**Found by.** An independent review of the clients.

**Cause.** The parser had the rules of the library that it had replaced, and not those of Redis.

**Fix.** Double quotes know `\x`, `\a` and `\b`. Single quotes know only `\'`. A tab or a carriage return parts words.

**Test.** `TestInlineCommands`, which failed before. The review's file now gives what Redis 7 gives.

**Cost.** None. A quote within a word is still refused, though Redis takes it. **Tried and failed.** Nothing.
