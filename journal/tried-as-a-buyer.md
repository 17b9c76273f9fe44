# Trying release 0.1 as a buyer would

> Figures and changes after `d5ea168d` on this page are of code that did not land: see [the patch](patches/unlanded-speed-work.patch).

**The problem.** The tests send what the authors expect. An independent review followed the manual instead, on clusters of one to five
small nodes on loopback, and made the mistakes that people make.

## What held

| Tried | Result |
|---|---|
| The README's sale, every recipe, the four examples, and gRPC through `grpcurl` | Every answer was as documented. |
| A backup with `--follow`, then `kill -9` of every node, and their folders deleted | Restored into five nodes, a scan of 60,000 keys was equal. Holds, a part-sold cart, a shortfall, a refusal and an early release all survived. |
| `--to` a time before a bad import, into one node | The scan equalled one taken at that time. |
| A backup during carts, transfers, splits, a merge and a node's death | At five times and at the latest, transfers summed to 800, and both lines of the carts had sold alike. |
| S3, with a wrong bucket, key and port; a damaged file in a folder | The restore worked, each error named its cause, and the manual's remedy repaired the latest time. |
| Undoing 60,000 rows, with sales since, and again | Only the three keys that had changed since differed from the earlier export. |
| An import of 300,000 rows, killed and run again | Every row was in, and a delivery in between was kept. |
| 111 variants of two CSV files | None was misread. Two ordinary ones are refused, with the cause: decomposed accents, and a third column without `--count`. |
| Folders of 950f4fe with TLS, killed under writes | All 3,155 acknowledged additions were there, with the values, tokens, a revocation, and holds in every state. |
| A rolling upgrade to the made-up next format, back, and finalized | It went as documented, and 400 increments during the roll counted 400. |
| Five replicas and back, merges, removing a node, new addresses, a new authority | As documented. |
| An empty disk, `--moved`, and `recover` plain and with `--excuse`, `--new-cluster` and `--restored` | As documented. |
| A token's prefix against carts, the feed and the history; markup in keys, in the console | Each was refused, and the markup stayed text. |
| `make dist`, unpacked elsewhere | The checksums matched, and the demo passed. |

## What was wrong

**`larch stock add KEY -1 FORCE` lost sales.** The recipes write `FORCE`, and the command line wants `--force`. Its id is optional, so it took
the word for the id. Two such sales took a count from 10 to 9 and to 9, and both succeeded. The Redis port already guarded against just this,
but the guard was in its parser. The command line now refuses the word. Taking it for the flag would have changed a command's meaning silently.

**`larch import --dry-run` failed at the first refusal for overload**, in four runs of five, with 20,000 to 300,000 rows on busy cores. It keeps 8,192 reads under way,
and unlike the import it repeated none. It now repeats the refused ones singly, which also slows it. Alternated with the old build on 300,000 rows,
it passed twice, in 4.8 and 3.1 s, where the old one failed twice. Our first test paused a node during a whole dry run, and passed without the fix:
the read of the import's record waited out the pause. The test now calls the look-ups.

**Halfway through an upgrade from format 8, `larch status` misled.** It showed the old nodes as format 9, since they report no version and zero means 9.
It also blamed the new node's firewall. It now shows 8, and first names the nodes to restart.

Smaller faults, each now with a test:

- `larch help` suggested `del`, and `--version` was unknown.
- `--ttl 7d` was refused, though `config set` and `--keep` took days.
- A data verb with a wrong address was silent for ten seconds. It still waits, since scripts rely on that across a restart, but says why after one.
- Ctrl-C printed `context canceled`, once for each node.
- `larch undo ./bad.csv` did not find the import of `bad.csv`, and importing an undone file said "0 of 0 rows".
- A restore made each node log an error that it was frozen. Now only a process that starts frozen, or that a recovery has left behind, does.
- `larch demo | head` died of SIGPIPE, and left its temporary folder behind. It now stops when a write to its output fails. The signal would not do, since broken sockets raise it too.

Two more have no test: lengthening the history claimed to delete changes, and `mirror.py` retried a wrong address for ever, in silence.

## What was left

- Just after a split, the console showed four holds in a range that had no keys.
- There is no Java example, since neither Debian 12 nor conda-forge has Jedis or Lettuce, and we ship no example that we have not run.

**Not tried:** systemd, `roll.sh`, the container and Kubernetes, `go install` from a URL, `larch bench` and `larch chaos`, and a cart from
950f4fe's Go client across the upgrade.
