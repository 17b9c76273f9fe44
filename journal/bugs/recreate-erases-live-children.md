# `larch recover` created a lost range anew over its children, which had leaders and were erased

**How it showed.** With `--replicas 1` and the directory down, a range split and a child moved. The parent's node then lost its disk. `recover` created the parent anew, and the child's keys read as missing.

**Found by.** An independent review of the operator's verbs.

**Cause.** [A range with no replica](lost-range-blocks-new-disk.md) was given the bounds that the directory had, which had missed the splits. The new generation then reclaimed the children.

**Fix.** It ends where the next range that anybody knows of begins. Keys beyond that which no range holds used to have no remedy. They now get a new range, on the same terms, once the directory can give it an id.
And the plan asks again who the nodes are each time that it looks, since an empty folder may have been admitted meanwhile, and been given ranges.

**Test.** `TestALostRangeLeavesItsKeysToChildrenThatTheDirectoryHasMissed`.

**Cost.** None.

**Tried and failed.** Nothing.
