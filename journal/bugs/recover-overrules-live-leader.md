# `larch recover` from behind a firewall reformed ranges that had leaders

**How it showed.** The operator could reach one node of three. `recover` went on from it, and 1,529 acknowledged deliveries were lost.

**Cause.** The node did whatever it was asked.

**Fix.** The plan has no remedy for a range if a node that answers is in touch with a member that does not. A replica also refuses to be halted for that reason, or if it leads, or follows a live leader.
A refusal makes it ask after that leader, so one that has stepped down holds `recover` up for two seconds at most. [The design](recover-then-heal-erases-range.md).

**Test.** The scenario `recover-meets-live-leader`, the mutant `reform-overrules-leader`, and `TestRecoveryPlans`.

**Cost.** A node that sends heartbeats but does not answer the operator must be stopped before its ranges can be recovered.

**Found by.** An independent review.
