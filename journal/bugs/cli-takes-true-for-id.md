# `larch stock add KEY -1 --force true` took `true` for the id

**Found by** an independent review of the clients. d5ea168d has it too.

**How it showed.** Five confirmed sales removed one unit. `--force false` forced.

**Cause.** A switch takes a value only after `=`, so the word fell to the optional id.

**Fix.** `true`, `yes`, `y`, `on`, `1` and their opposites are refused as an id that follows a switch.

**Test.** `TestAFlagsValueIsNotTakenForAnID`.

**What failed.** A check of the parsed line passed its test, and failed the script: a negative number has the arguments reordered.

**Cost.** Such an id must come before the switch.
