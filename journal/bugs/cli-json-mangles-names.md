# `--json` mangled ids that are not UTF-8

**How it showed.** They had U+FFFD in place of a byte.

**Found by.** An independent review of the clients.

**Cause.** They bypassed `withBytes`.

**Fix.** They come as `id_base64` and `hold_base64`.

**Test.** `TestTheVerbsTakeNamesAndGiveValuesExactly`.
