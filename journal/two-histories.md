# Two histories do not talk

## The problem

Eleven known bugs lost writes or served old counts. Each took `larch recover`, a second `larch init`, a copied folder or a
machine put back in time. They had one cause: a node that met another history guessed which was the real one, and erased the
other. Every mend added evidence for the guess, and every guess had a twin in which the same evidence called for the opposite.

## The options

| Option | Outcome |
|---|---|
| More evidence | The mend of each open bug failed its twin |
| Trust the disk, as etcd and TiKV do | Simple, but one rollback then loses acknowledged writes silently |
| Tie a folder to its address | Closes most cases of clones, but pods would need stable names |
| A lease from the directory | Among three nodes, its grantor is on the wrong side of the partition |
| Excuse a silent member automatically | Loses a write in the model, and in the simulator (mutant `silent-member-is-excused`) |
| **Never choose: refuse, freeze, and leave it to the operator** | Built. [The rules](../docs/architecture.md#two-histories) |

A model of one range of three found no loss under these rules in 65 million states. It had no splits, changes of members,
directory or plan, and nearly all that we got wrong was there. So the simulator runs the real `larch recover`, in about one
seed of nine.

Eight of the losses are gone. The other three look, bit for bit, like faults that Larch must survive, and are now
[assumptions](../docs/recovery.md#what-larch-assumes-of-you). The price is that a recovery without a majority restarts every node,
and that each node which it gives up must be emptied by hand.

## Clones

A clone of a whole volume keeps its anchor. For clones, the design would have let five mended bugs return. That was not acceptable.

| Bug | What keeps it closed |
|---|---|
| A staging node in its original's place is heard by a node that was not cloned | Its directory has recorded an incarnation that ours has not (`doubts.go`) |
| `node remove` believes such a node | The nodes that a command counts must hear each other |
| A staging node with production's `--join` stops production | Continuity; and nobody is believed who has a new address for a node that runs at its old one |
| A recovered clone freezes production | A folder at a new address without its mark is *relocated* until it has caught up. If all survivors are, they get a new cluster id |
| A clone replaces an original that was cut off | The clone still gives way, and the original is rebuilt |

The volume's serial number was not used: a snapshot of a block device keeps the file system's, and a container cannot see the device's.

`fence/history.go` was to go, and stays. Continuity needs its list of incarnations, and its counts of syncs are the only thing
that tells a recovered clone at its original's address from a survivor.

## Wrong guesses

- **That the code would shrink.** We expected 700 new lines for 2,000 old. It was about 4,400 for 2,600, without tests and the
  harness. Reading and founding replicas while no host runs, the plan, and clones were each larger than we thought.
- **That two phases would do.** A node that has saved a plan cannot know whether another has applied it, so it could never be
  cancelled. There are three, and the first node's commit decides.
- **That ranges could keep their ids.** With fresh ids, no old log, tombstone or message can be taken for the new range's, and a
  crash in the middle is mended by applying the plan again.
- **That keys without a replica could wait for a later run.** A node that is given up never comes back, so the whole plan is refused.
- **That a missing replica is a lost one.** A member that has yet to hear of a split has forgotten nothing. Counting it as lost
  turned harmless excuses into new lineages. And an excused parent may bring to light a child that needs its own round.
- **That an excuse belongs to the folder.** After a half-done one, the excused replica led, and replaced the replica that refused it.
  The replacement went on refusing its leader, in 3 seeds of 2,000. An excuse now binds only the replica that took it.
- **That doubts could be kept by node.** Two clones that dialled in turn began the doubt afresh for ever. They are kept by claim.
- **That an only voter with its mark may serve.** A founder's left-behind machine has its mark too. It must hear somebody if it
  knows of another node in service, and it stops if more nodes refuse it than hear it.
- **That a seed which offers to replace a folder is the real cluster.** A staging clone at a dead node's address makes the same
  offer, and an independent review had a production node take it. A folder now gives way only on evidence that it is the stray one.
  Two nodes against two have no such evidence, and both sides wait.
- **That a doubt must always pass if the directory is down.** That let clones in. A folder that has run elsewhere, unknown to us,
  and has restarted since, now stays out. Its twin is a real move that a node has missed, so `--moved` ends that wait.

## Not known

No recovery of a large fleet has been timed. A founder's folder that has never heard of another node, on a machine that still has
its mark, serves if nobody dials it.
