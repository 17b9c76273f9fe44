# Of two runs of `larch recover` at once, the slower halted the replica that the other had just reformed

**How it showed.** The range then waited for a third run. Nothing was lost.

**Found by.** An independent review of the operator's verbs.

**Cause.** `recover` checked that the replica was the one that it had seen only after halting it. A reformed replica refuses once it leads, but not before.

**Fix.** A replica of a later generation than the operator has seen refuses to be halted.

**Test.** The scenario `recover-at-once`.

**Cost.** None.

**Tried and failed.** Nothing.
