# A stranded follower that installed saves crashed its node

**How it showed.** A follower had been promised its leader's saves, and came to a merge without its frozen neighbour. It held the entries after the merge for a save, and panicked when it went to execute them.

**Found by.** An independent review of merges, by reading.

**Cause.** A stranded applier drops its entries, but it was first asked whether to hold them.

**Fix.** A stranded applier holds nothing.

**Test.** The scenario `merge-strands-installing-follower`. Our first try used an old disk and passed, since a replica that recovers never holds entries. A checksum that removes the frozen replica does show it.
