# `larch status` said nothing of a node that refused every token

**How it showed.** With six nodes and the directory down, a node restarted. It rightly refused every token, while the others served 18 of 20 ranges. `larch status` showed it as active, with no sentence for it.

**Found by.** An independent review of the operator's tools.

**Cause.** `/servingz` asked whether the node was sure of its tokens, but its list of problems did not.

**Fix.** It is the problem `tokens-unsure`.

**Test.** `TestStatusNamesANodeThatRefusesEveryToken`, which failed before. The review's case passes.

**Cost.** None. **Tried and failed.** Nothing.
