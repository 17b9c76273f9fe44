# A survivor that had stood still erased the writes of members that had returned meanwhile

**How it showed.** Two nodes were down, and the survivor was paused while `larch recover` was at work. The two came back and served for ten seconds.
The survivor woke, and reformed some fifty ranges that had leaders. About 2,500 of 4,450 acknowledged writes were lost.

**Found by.** An independent review, attacking [the fix for a slow halt](reform-after-slow-halt.md).

**Cause.** The node looks for returned members at the moment of the decision. But it took the requests that had waited for it before any heartbeat was answered, so it saw none.

**Fix.** A remedy waits until the node is [abreast](given-up-pair-serves-at-once.md), or has heard nobody for two seconds (`Host.OnceAbreast`). It is refused if that is not so at the decision.

**Test.** The scenario `recover-meets-members-after-standstill`, with the mutant `thawed-survivor-reforms-at-once`. Its second part has a lone survivor that must go on.

**Cost.** A remedy takes about two seconds longer on a node that has just started or stood still.

**What is left.** A node that stands still between the decision and its saving can tell nobody to wait. Members that return then are [behind a cut](majority-behind-a-cut.md), for all they can tell.
The review's case still lost writes in 3 runs of 14, to between one and eight ranges. One of those runs was traced, and every such decision came before the pause.

**Narrowed since.** The command [looks again](recover-commits-past-returned-nodes.md) once the plan is saved, and abandons it if a node has returned. After the commit, it freezes any given-up node that answers while the survivors restart.
The scenario `recover-freezes-nodes-that-return-late` lost a write without that. Two gaps remain: a survivor that stands still between the last look and its answer to the commit, and a node that serves before the next survey has found it.
Another look would only move the first. Either needs a machine to start that the operator has said is off.

**Tried and failed.** By reading: only to refuse would fail a rightful command that is run just after the survivor's start.
