# A merge could postpone any number of holds

**How it showed.** A merge rewrote 4,200 holds of one key, where at most 4,096 are allowed, and nothing would have stopped a million. Every replica does that on its apply worker while both ranges wait, and recording one key's change takes time that is quadratic in its holds.

**Found by.** An independent review of merges, by reading.

**Cause.** The holds were counted up to five seconds before the freeze, and only if the clocks were over 50 ms apart. Closer clocks were left to the timing of the proposal, which a busy node can miss.

**Fix.** In the step that would propose the merge, the leader knows both clocks exactly. If one must leap, it counts that range's holds again first, and gives up the attempt if they are too many.

**Test.** The scenario `merge-refuses-a-late-long-leap`.

**Cost.** A merge with a leap reads up to 10,000 holds once more while the right range is frozen.
