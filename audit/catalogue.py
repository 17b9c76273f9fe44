"""A million rows that are sold from, deleted and loaded again, and more holds than fit in memory, while nodes move."""

import contextlib
import os
import shutil
import signal
import subprocess
import time

from cluster import EAGER, eventually, free_addresses
from pressure import Carts, lines_of, meanwhile, starve
from resp import now
from scenarios import (CATCH_UP, REBUILD, Trial, kill_all, kill_leader, kill_while_catching_up, pause_in_turn, wipe)
from workload import FOR_EVER, read_of

ROWS = 1_000_000
# No name is forgotten, and ranges stay large enough for their changed rows to be compacted again.
FLAGS = ("--id-window", "1h", "--tune=split-rate=0")


@contextlib.contextmanager
def clerks(trial):
    """Runs shelves/, which reads every row back at the end."""
    cluster = trial.cluster
    program, answers = f"{cluster.folder}/shelves", f"{cluster.folder}/shelves.txt"
    subprocess.run(["go", "build", "-o", program, "./shelves"], cwd=os.path.dirname(__file__), check=True)
    resps = ",".join(node.resp for node in cluster.nodes)
    with open(answers, "w") as out, open(f"{program}.log", "w") as log:
        process = subprocess.Popen([program, "-addr", cluster.addresses, "-resp", resps, "-rows", str(ROWS),
                                    "-seed", str(trial.dice.getrandbits(32))], stdout=out, stderr=log)
    cluster.children.append(process)
    trial.record.shelves = lines_of(answers)
    if not eventually(lambda: "loaded 0\n" in lines_of(answers), REBUILD):
        raise TimeoutError("the shelves were not loaded")
    yield
    process.send_signal(signal.SIGINT)
    if process.wait(REBUILD):
        raise RuntimeError("the clerks failed")


def split_and_kill(trial):
    trial.split([f"shelf/{trial.dice.randrange(ROWS // 2):08}"])
    kill_leader(trial)


def set_flag(node, flag, value):
    node.argv[node.argv.index(flag) + 1] = value


def change_address(trial):
    node = trial.busy_leader()
    node.stop()
    node.addr, = free_addresses(1)
    set_flag(node, "--listen", node.addr)
    set_flag(node, "--advertise", node.addr)
    node.start()


def move_and_fall_back(trial):
    """A node works on from a copy of its folder, on a machine without its mark. Then the first machine has it again."""
    node = trial.busy_leader()
    node.stop()
    first_machine = list(node.argv)
    shutil.copytree(node.data, node.data + ".moved")
    set_flag(node, "--data", node.data + ".moved")
    set_flag(node, "--marks", f"{trial.cluster.folder}/marks-{next(trial.serials)}")
    node.start()
    trial.recover("moving a folder")
    node.stop()
    shutil.rmtree(node.data + ".moved")
    node.argv = first_machine
    node.start()


def shelves(cluster, verdicts, seed):
    cluster.start_nodes(3, flags=FLAGS)
    cluster.run("init").check_returncode()
    with Trial(cluster, verdicts, seed) as trial, clerks(trial):
        for fault in ((starve, 10), (kill_all,), (split_and_kill,), (change_address,), (kill_while_catching_up,),
                      (pause_in_turn,)):
            trial.inflict(*fault)
        trial.inflict(wipe, allowed=REBUILD)
        trial.inflict(split_and_kill)
        trial.inflict(move_and_fall_back, allowed=REBUILD)
        trial.inflict(kill_all, "reboot")
    verdicts.cases["rows-compacted"] += verdicts.cases["compactions"]


def fill_memory(trial, shoppers, ttls):
    """Makes 3,000 holds on each key. Together they are more than a node's memory has room for."""
    for carts in shoppers:
        names = [f"h{next(carts.serials)}" for _ in range(3000)]
        carts.send([("STOCK.RESERVE", carts.key, name, trial.dice.randint(1, 9), ttls()) for name in names])


def expire_on_disk(trial, shoppers):
    """Holds are pushed out of memory by newer ones. Half of them are then extended, and all must end on time."""
    keys = [f"spilled/timed/{next(trial.serials):04}/ledger" for _ in range(200)]
    trial.insist([("STOCK.ADD", key, 5, "delivery") for key in keys], calls=[])
    grants = [[hold] for hold in trial.insist([("STOCK.RESERVE", key, "cart", 2, 30_000) for key in keys], calls=[])]
    fill_memory(trial, shoppers, lambda: trial.dice.choice((FOR_EVER, trial.dice.randint(20_000, 120_000))))
    for grant, call in zip(grants, trial.insist([("STOCK.EXTEND", key, "cart", 35_000) for key in keys[:100]], calls=[])):
        grant.append(call)
    for some, ttl in ((grants[100:], 30), (grants[:100], 35)):
        lasts = [grant[-1] for grant in some]
        for half, moment in ((some[:50], lasts[0].sent + ttl - 0.5), (some[50:], lasts[-1].answered + ttl + 2.1)):
            time.sleep(max(0, moment - now()))
            reads = trial.insist([read_of(reserve.command[1]) for reserve, *_ in half], calls=[])
            trial.record.expiries += [(reserve, read, *rest) for (reserve, *rest), read in zip(half, reads)]


def revisit(shoppers):
    """A job that extends, sells and releases old holds, each at most once."""
    def job(dice, stopping):
        names = {carts: dice.sample(range(3000), 3000) for carts in shoppers}
        while not stopping.wait(0.02):
            carts = dice.choice(shoppers)
            some = [f"h{names[carts].pop()}" for _ in range(min(20, len(names[carts])))]
            carts.send([("STOCK.EXTEND", carts.key, name, dice.randint(1, 40_000)) for name in some[:14]])
            carts.send([(dice.choice(("STOCK.COMMIT", "STOCK.RELEASE")), carts.key, name) for name in some[10:]])
            if dice.random() < 0.1:
                carts.look()
    return job


def spills(cluster, verdicts, seed):
    cluster.start_nodes(3, flags=(*FLAGS, "--memory", "128MiB", EAGER))
    cluster.run("init").check_returncode()
    with Trial(cluster, verdicts, seed) as trial:
        shoppers = [Carts(trial, f"spilled/{number:02}/ledger") for number in range(60)]
        expire_on_disk(trial, shoppers)
        with meanwhile(trial, revisit(shoppers)):
            trial.inflict(kill_all)
            trial.split([shoppers[40].key])
            trial.inflict(kill_while_catching_up)
            trial.inflict(wipe, allowed=REBUILD)
            trial.split([shoppers[10].key])
            for fault in (kill_leader, pause_in_turn, kill_all):
                trial.inflict(fault)
        for carts in shoppers:
            carts.look()
    verdicts.cases["holds-compacted"] += verdicts.cases["compactions"]
