# Ask the operator about each machine, and prove nothing about a copy

**Problem.** Five known issues lost writes or let a revoked token in, and each rested on something that no node can know: that a machine is off, or that a copy
has its original's last write. Independent reviews had found them one at a time, and each had been answered with one more rule.

## A copy of the only replica

With one replica a copy could serve if other nodes bore it out. That took an offer by the original at each orderly stop, an inquiry of every other node, a note in the label,
three refusals in `larch recover` and a flag to override them. Reviews found seven bugs in it, of which three were still open:
[an outdated copy shut out its original](bugs/refused-copy-locks-out-original.md), [an original waited after a planned stop](bugs/offer-waits-for-a-witness.md), and
[a crash after a move needed a recovery](bugs/crash-after-move-needs-recover.md). The witnesses' memory did not outlast a restart, so a copy that was not refused could still be outdated.

| Option | Why it lost, or what it cost |
|---|---|
| Let the copy ask before it becomes a member | It mends one of the three, and adds an exchange and a wait |
| Let the copy be a member that serves nothing, as format 9 did | Its peers meet its incarnation, and then refuse the original |
| **Keep the copy out until `larch recover` chooses it** | Chosen. A move by `cp` now restarts the cluster and calls the node's keys at risk. A volume that is reattached, or a drain, costs nothing |

We first thought that a copy which sends nothing can have no effect. It still had two on its original's machine, since both have one disk id: it locked the mark, so that the original
could not start, and it advanced the mark, so that the original seemed to have lost writes. A waiting copy now has a mark of its own. It takes the real one when a confirmed recovery
freezes it, and not only when that commits: an incarnation that began between the plan and its carrying out would leave the new ranges in doubt. So on one machine, a recovery that is
confirmed and then cancelled leaves the original needing `larch recover`.

We kept no flag for going on from a copy. The plan already says that the keys are at risk and asks about the original, and a flag that every such recovery needs tells nobody anything.

## Machines that must be off

A proposal now lists the machines on which it rests, and the command asks whenever that list is not empty. Before, an excuse after a move refused and named no machine, a copy's original was
not mentioned, and `--cancel` and `--wiped` did not ask. The label had only a hash of its machine, so from format 11 it has the host name and the id too.

Asking at every excuse would have let us delete the machine's id. We did not, since an excuse after a crash is routine, and a question that is always asked is not read.

Reading for ways in which a given-up node could be told, and was not, found three:

- `larch recover` refused when it reached such a node, and left it serving. It now freezes the node, after asking.
- A node ignored a survivor that had met a later run of the node itself. That was meant to keep out clusters of clones, but it is just what a survivor knows once a successor or a copy has taken
  the node's place. The price is that a recovered clone which has met other clones can now freeze production, as [one that has not](bugs/fork-at-own-address.md) always could. Nothing is erased.
  We first dropped the rule for every node, and an old reproduction caught that: a node that had joined a staging cluster of copies froze all of production, since nobody there could check its own past. The rule stays for strangers.
- With one replica, the first node could have no neighbour, and so never looked for news. It now watches one.

What is left needs a false word, and [looks like a sound history](histories-alike.md) to every node in reach.

## Tokens

Two removed nodes with an outdated map vouched for each other, and [showed their metrics and console](bugs/removed-majority-trusts-token.md) to a revoked token. These were weighed by reading:

| Option | Why it lost, or what it cost |
|---|---|
| Metrics and the console need recent word from the directory | They would go dark just when they are needed |
| They need a read of any range | Likewise under overload, or during elections |
| Go by the node's own replicas in place of its map | A replica can lag, or have been erased |
| Count every silent removed node | Every cluster that had ever shrunk by two would need `--wiped` |
| **Count a removed node until it has recorded that it knows** | Chosen. `--wiped` is needed once after two nodes were removed while they were stopped or dead |

A majority that is cut off from the directory still accepts a token that was revoked meanwhile. That breaks no promise, since `revoke` fails and names it, so it is no longer listed as a bug.
