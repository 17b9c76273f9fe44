# A node lends its mark over a planned reboot

**Problem.** A reboot loses the machine's mark, so each replica waits for every other member before it votes. An independent review killed one machine and rebooted another
in good order. That left 48 of 48 ranges unavailable on three nodes, and 11 of 56 on six. Among 120 machines one is often dead, and all must be patched.

**Wrong guess.** [Our notes on that bug](bugs/reboot-while-one-away.md) proved that no fix was possible: an intact disk and a rolled-back one lead to the same files and the same messages.
The proof assumes that the node did nothing before it went down. Other nodes' memory is as safe from a disk's snapshot as the machine's own.

| Option | |
|---|---|
| Write the mark to disk at a clean stop | It is rolled back with the disk, and [has lost writes](bugs/marks-inside-data.md). |
| Let a node answer for a replica that it lacks | [It lost writes](bugs/reboot-after-new-disk.md) when a member had merely been removed. |
| Demote the dead member first | The range then stops if another fails and the dead one returns. |
| Record the stop in the directory | On three nodes with one dead, the directory has no majority until the rebooted node votes. |
| **Leave a ticket in the memory of a few other nodes** | Chosen. The argument is about one node's incarnation and mentions no range, so no change of members can upset it. |

Only the last was built this time. Package `loan` has the protocol.

## Figures

One node was dead, and its replicas were not rebuilt. Each of the others was stopped for a second, under a few hundred `STOCK.ADD` a second whose answers were all checked, and all right.
All processes shared four cores of a busy machine. The builds alternated, three rolls each. The time is from a node's start until every range had taken a write, one after another, through another node.

| | 3 nodes, 48 ranges: medians (worst) | 18 nodes, 144 ranges: medians (worst) |
|---|---|---|
| Reboot, at 950f4fe | 48 of 48 unavailable after the first reboot, each time | 6, 10 and 13 unavailable after the second |
| Reboot, with a lent mark | 2.50, 2.53, 2.46 s (2.56) | 0.73, 0.81, 0.69 s (2.68) |
| Restart, at 950f4fe | 2.50, 2.48, 2.44 s (2.55) | 0.75, 0.77, 0.77 s (4.81) |
| Restart, now | 2.45, 2.47, 2.56 s (2.59) | 0.71, 0.68, 0.95 s (2.78) |

The old build's rolls were given up after 12 s, with the rebooted node passing `/readyz`. The median stop took 0.34 to 0.38 s, whether or not it lent the mark.

## Choices within it

- **The mark is put back, and not replaced by a verdict.** The loan records what the mark said, and a node that gets its ticket back writes that into the new boot's mark.
  Opening the folder is then unchanged, and still finds a log that lost its tail while the machine was off. A start that fails after that point loses nothing.
- **A plain stop does not lend.** A mark cannot be both kept and lent (the mutant `lender-keeps-its-mark`). If every stop lent, two of three nodes that were stopped in turn
  would lose a mark, and wait for the third. So the unit asks systemd whether the machine is going down. A container's first process lends at every stop, since its marks usually end with it.
- **Up to five keepers, where the model had three.** Five outlast two failures, as a range of five does. Among three nodes there is one: two would both be needed,
  and either of two could give two clones a mark each.
- **Tickets go by gRPC, before the store opens.** The peer protocol needs an incarnation, which is what the answer decides.
- **A keeper remembers who took the ticket.** With a plain "return it once", one lost answer would have cost the mark.

## What failed

A start first waited 30 s whenever no keeper answered, in case its own network was late. In one seed of 2,500, a node's only keeper had been scrapped.
The simulator's operator ran `larch recover` while the node still waited, and so gave up a majority and lost writes. A loan now also names a few bystanders.
Once anybody answers, silent keepers get 10 s.

## How it is checked

About half of all seeds lend a mark, amid splits, moves and changes of members. The model's broken variants are mutants. The scenario `loan-and-rollback` catches each of these, and random seeds did too:

| Mutant | First seed that caught it |
|---|--:|
| `any-ticket-will-do` | 86 |
| `ticket-is-returned-twice` | 122 |
| `lender-keeps-its-mark` | 288 |
| `one-keeper-is-enough` | 743, once a fault was made to cut off one keeper |

Scenarios catch three more: `tickets-outlive-recover`, `copy-counts-as-original` and `copy-uses-up-ticket`. No seed runs a majority on copies.

## What is left

- A reboot whose keepers restart or die meanwhile counts as a crash. On three nodes that takes just one other node, where a restart of the process would have cost nothing.
- A clone of the stopped node's volume that starts first, and can reach the keepers, gets the mark. It is then the node, as if the volume had moved.
- [Two nodes that were both rebuilt without their disks](bugs/mounts-lost-in-turn.md) still need an operator.
- The unit's `ExecStop` has been run against a stand-in for `systemctl`, and never in a real shutdown.
