"""Faults that strike while a node is still dealing with the last: as it starts, is rebuilt, or has a full disk."""

import contextlib
import os
import pathlib
import shutil
import signal
import subprocess
import time

from cluster import eventually
from files import ROWS, Keeper
from lapses import pause_all
from pressure import Carts, digest, found, meanwhile, starve
from resp import exchange, now
from scenarios import REBUILD, Trial, kill_all, pause_in_turn

FLAGS = ("--id-window", "1h", "--tune=tree-bytes=8192", "--tune=snapshot-chunk-bytes=4096")
DISK = "400m"


@contextlib.contextmanager
def foretelling(trial):
    """Adds callers who know their answers beforehand, and reads all their rows back at the end."""
    keepers = [Keeper(trial, number, "upheavals") for number in range(2)]
    carts = Carts(trial, "carts/0/ledger")

    def split_kept_rows(dice, stopping):
        while not stopping.wait(1):
            with trial.splitting:
                trial.split(dice.sample(dice.choice(keepers).keys, 2))

    with meanwhile(trial, *keepers, carts, split_kept_rows):
        yield
    trial.inflict(kill_all)
    carts.look()
    for keeper in keepers:
        keeper.scan(0, ROWS)


def stutter(trial, seconds):
    """Pauses of one node or two, from less than a round to more than it takes to be deposed."""
    deadline = now() + seconds
    while now() < deadline:
        nodes = trial.dice.sample(trial.nodes, trial.dice.choice((1, 1, 2)))
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for node in nodes:
                node.send_signal(number)
            time.sleep(trial.dice.choice((0.001, 0.004, 0.05, 0.55, 0.7, 1.2)))


def false_starts(trial, node, count):
    """The node is stopped within moments of each start, while it reads its files. Asked politely, it must exit."""
    for _ in range(count):
        node.stop(trial.dice.choice((signal.SIGTERM, signal.SIGTERM, signal.SIGKILL)))
        node.start()
        time.sleep(trial.dice.choice((0.05, 0.15, 0.3, 0.6, 1.2)))
        trial.verdicts.expect("false-starts", node.running(), node.log, "exited by itself")


def restart_leader(trial):
    false_starts(trial, trial.busy_leader(), 8)


def restart_while_drained(trial):
    """Its replicas are removed, and then given back, as it keeps starting."""
    node = trial.busy_leader()
    name, = (str(n["id"]) for n in trial.cluster.ask("status")["nodes"] if n["addr"] == node.addr)
    for verb in ("drain", "activate"):
        trial.cluster.spawn("node", verb, name, "--addr", trial.cluster.addresses)
        false_starts(trial, node, 8)
    trial.cluster.run("node", "activate", name).check_returncode()


def installed(node):
    with contextlib.suppress(OSError):
        return node.events().get("snapshot-installed")


def empty(node):
    node.stop()
    for path in pathlib.Path(node.data).iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    node.start()


def kill_while_rebuilt(trial):
    """An emptied node is killed as soon as it has installed some snapshots, with more on their way."""
    node = trial.busy_leader()
    empty(node)
    for _ in range(5):
        trial.verdicts.cases["cut-rebuilds"] += bool(eventually(lambda: installed(node), 10, every=0.02))
        node.stop()
        node.start()


def upheavals(cluster, verdicts, seed):
    """Every node works in rounds, however little it has to do."""
    cluster.start_nodes(4, flags=(*FLAGS, "--tune=busy-rate=1"))
    cluster.run("init").check_returncode()
    with Trial(cluster, verdicts, seed) as trial, foretelling(trial):
        for fault in ((stutter, 15), (restart_leader,), (kill_while_rebuilt,), (pause_in_turn,), (restart_while_drained,),
                      (pause_all,), (starve, 8), (kill_while_rebuilt,), (stutter, 15)):
            trial.inflict(*fault, allowed=REBUILD if fault[0] is kill_while_rebuilt else 60)


def filler_of(node):
    return pathlib.Path(os.path.realpath(node.data)).with_name("filler")


def fill(node, spare):
    """Takes all the free space on the node's disk, but for so many bytes."""
    with open(filler_of(node), "ab", buffering=0) as filler, contextlib.suppress(OSError):
        while (excess := shutil.disk_usage(node.data).free - spare) > 0:
            filler.write(bytes(min(excess, 1 << 20)))


def revive(trial):
    """A node may exit when another program takes the last byte, and must then be started again."""
    for node in trial.nodes:
        if not node.running():
            trial.note(f"{node.data} had exited")
            node.start()


def cramp(trial, count, spare, how):
    """Another program keeps some disks full for 12 s. Halfway, their nodes may be killed, or one of them emptied."""
    nodes = trial.dice.sample(trial.nodes, count)
    began = now()
    for step in range(60):
        if step == 30 and how == "kill":
            for node in nodes:
                node.stop()
                fill(node, spare)
                node.start()
        if step == 30 and how == "empty":
            empty(nodes[0])
        for node in nodes:
            fill(node, spare)
        revive(trial)
        time.sleep(0.2)
    if count == 1:
        trial.record.outages.append(("a full disk", began + 2, now()))
    for node in nodes:
        filler_of(node).unlink()
    time.sleep(1)
    revive(trial)


def outgrow(trial, fault):
    """Larch fills every disk itself, and meets a fault. It must then have just what it acknowledged, and delete it."""
    keys, stored, refusals = [], {}, 0
    trial.split([f"large/{lane:02}" for lane in range(32)])
    while refusals < 200:
        batch = [f"large/{trial.dice.randrange(32):02}/{next(trial.serials)}/value" for _ in range(20)]
        writes = [("SET", key, trial.dice.randbytes(100_000).decode("latin-1")) for key in batch]
        for call in exchange(trial.dice.choice(trial.nodes).resp, writes, []):
            _, key, value = call.command
            keys.append(key)
            if not call.in_doubt:
                stored[key] = None if call.code else digest(value)
            refusals = refusals + 1 if call.code == "TRYAGAIN" else 0
        time.sleep(0.3 if refusals else 0)
    trial.note(f"{len(keys)} values leave {[shutil.disk_usage(node.data).free >> 20 for node in trial.nodes]} MiB")
    fault(trial)
    for batch in (keys[i:i + 100] for i in range(0, len(keys), 100)):
        for call in trial.insist([("GET", key) for key in batch if key in stored], calls=[]):
            call.reply = call.reply and digest(call.reply)
            trial.record.foretold.append(("upheavals", call, stored[call.command[1]]))
    trial.insist([("DEL", key) for key in keys], calls=[])


def empty_leader(trial):
    empty(trial.busy_leader())


@contextlib.contextmanager
def on_small_disks(cluster, verdicts, seed):
    """Each node has a small file system of its own, which it takes root to mount."""
    with contextlib.ExitStack() as mounts:
        for number in (1, 2, 3):
            disk = f"{cluster.folder}/disk{number}"
            os.mkdir(disk)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK}", "tmpfs", disk], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", disk])
            os.mkdir(f"{disk}/data")
            os.symlink(f"{disk}/data", f"{cluster.folder}/node{number}")
        found(cluster, flags=FLAGS)
        with Trial(cluster, verdicts, seed) as trial, foretelling(trial):
            yield trial


def full_disks(cluster, verdicts, seed):
    with on_small_disks(cluster, verdicts, seed) as trial:
        for fault in ((1, 0, "stay"), (3, 0, "stay"), (1, 0, "kill"), (2, 1 << 20, "kill"), (3, 30 << 20, "kill"),
                      (1, 20 << 20, "empty"), (3, 0, "kill"), (1, 0, "empty")):
            trial.inflict(cramp, *fault, allowed=REBUILD if "empty" in fault else 60)


def outgrown_disks(cluster, verdicts, seed):
    with on_small_disks(cluster, verdicts, seed) as trial:
        trial.inflict(outgrow, kill_all)
        trial.inflict(outgrow, restart_leader)
        trial.inflict(outgrow, empty_leader, allowed=REBUILD)
