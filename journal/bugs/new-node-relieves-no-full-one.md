# A node that was added to a full cluster got no replica

**How it showed.** Three nodes were filled until writes were refused, and a fourth was added, as `larch status` advises. After 90 s it had no replica, and writes were still refused. Three at once worked.
Likewise when one of four nodes was away until its replicas had been rebuilt on the others, and had filled them: it came back empty, and stayed so.

**Found by.** An independent review of the operator's tools.

**Cause.** A range moved only to a copyset whose nodes all had room, even those that held it already and would be sent nothing.

**Fix.** Only the newcomers need room. On real processes every range then took writes 5 s after the node had started.

**Test.** `TestOneNewNodeRelievesFullOnes`, which failed before.

**Cost.** None. **Tried and failed.** Nothing.
