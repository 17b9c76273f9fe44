# `larch get` added a newline in a pipe

**How it showed.** 256 bytes arrived as 257.

**Found by.** An independent review of the clients.

**Cause.** It always ended the line.

**Fix.** It does so only on a terminal.

**Test.** `TestTheVerbsTakeNamesAndGiveValuesExactly`.
