# An undo of a file said nothing of that file's other imports

**Found by** an independent review that ran a shop by the manual. A wrong file was imported once for each store. `larch undo FILE` reversed the last store, twice succeeded, and never named the rest.

**Cause.** The verb chooses the latest import that fits, and looked at no other.

**Fix.** The plan and the outcome name the file's other imports that still stand, each with its first key and the command that reverses it. `undo --list` shows the first key, and no longer ignores a file or an `--id`.

We rejected choosing the latest import that is not yet undone. An undo must be safe to repeat, and each repeat would then reverse one more delivery of a nightly file.

**Test.** `TestAnUndoNamesTheOtherImportsOfItsFileThatStand`.
