# `larch recover` emptied keys that the survivor had, and no plan said so

**How it showed.** The survivor had missed two splits. The first child had a replica elsewhere, and the second had none. The plan gave the second no remedy and no loss, since its parent still had its keys.
`recover` then cut the parent back to the first child, and in a second round created the second anew: 50 counts of 50 read 0. With `--json`, that round was not even printed.

**Found by.** An independent review of the operator's tools.

**Cause.** A range is one span of keys, so a reformed parent gave up everything from the first child that lived.

**Fix.** Each stretch beyond such a child, but for other children that live, is a *piece*, and becomes a range of its own on the survivor. Pieces share the parent's files, as in a split, and are saved in the one batch that reforms it.
The plan lists them. Later rounds are always printed, with `--json` on standard error, and a range that depends on its parent's replica says what it loses if another is kept.

**Test.** The scenario `recover-keeps-keys-beyond-child`, the mutant `reform-drops-keys-beyond-child`, and `TestASurvivorThatMissedSplitsKeepsTheKeysBeyondAChildThatLives`.

**Cost.** A piece had only what the survivor had applied, which [lost writes](pieces-drop-log-tail.md) and has been mended.

**Tried and failed.** By reading: in separate batches, a crash would leave either a parent that takes the living child's keys, or a halted replica whose bounds no log accounts for.
