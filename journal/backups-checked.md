# An independent review of backups and undo

The review read the code, and then used it with real processes, on clusters of one node. Each mend has a test that failed first.

## What was wrong

| Fault | Mend |
|---|---|
| `restore --to` a time at which the whole cluster was down lost the last write before the crash, 3 times of 3. Logical time stands still in an outage, and sweeps lag by up to 1.2 s. So the first stretch sealed after the restart ended before that write, and was dated after it. | The restore reads up to two more stretches, until it meets a later change. The same archive then gave 3 of 3 right. |
| If the backup died just after that stretch, it claimed to cover the outage. | A last stretch whose date has jumped by over a second is dated as if it had not. |
| An undo reversed a count that a good import had since confirmed, if that had begun earlier and been resumed, had run on a machine with a slow clock, or had had its record replaced by an `--again` that was then undone. | A record says when it last ran, by the feed's time, and keeps that of the run which it replaced. |
| A rerun of an undone import exited with status 3, which tells a script that every row is in. | It is refused, with status 1. |
| An import that was undone while it ran blamed another import. | It says to run the undo again. |

A first trial of the outage, with `--follow`, passed 3 of 3, and nearly closed the question. The stretch is sealed early only if two seconds
are unsealed at the restart, as when the backup was not running at the crash.
Holding back the first seal after a failure was rejected, since the backup would lag most just when the cluster is shaky.

## What held

- A restore to a quiet spell between two runs, with a hold, a deleted count and a deleted plain value.
- Backups of a restored cluster and of an upgraded one, with their holds and ids.
- A backup after a killed one. With `history` at 0 a backup is refused, and so is a later restore to that time.
- An import that was unfinished at the backup, run again after the restore. It kept a sale, and reported 17,408 of 300,000 rows as in doubt.
- An undo twice, and beside a cart and a transfer: the shortfall was right, and went when the cart was released. After a restore, an undo is refused.
- `LARCH_ID` narrows an undo's choice, and one that contradicts the file is refused. `LARCH_DRY_RUN`, even if false, is refused beside `--yes` or `--list`.

## What is left

An import notes its time when a run begins and when it ends well. One that began before the undone import, ran beside it and was cut short
is not seen to have run since, until it is resumed. The manual says to finish it first.

Not tried: S3, several nodes, a backup after `larch recover`, and an undo after the id window.
