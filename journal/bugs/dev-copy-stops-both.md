# A copy of a `larch dev` folder kept the original, and then itself, from resuming

**How it showed.** A stopped cluster's folder was copied, and the copy was run. The original then never became ready, and after that attempt neither did the copy.

**Found by.** An independent review of the operator's tools.

**Cause.** Both used the machine's default marks. By those, each in turn was an old disk on every node, and waited.

**Fix.** `larch dev` gives its nodes `--marks DIR/marks`. A copy of such a folder has no marks, so it starts like a cluster whose machines have all rebooted. One node's old folder is still known for what it is.

**Test.** `TestDevResumesAFolderAndItsCopyInTurn`, which failed before.

**Cost.** None. **Tried and failed.** Nothing.
