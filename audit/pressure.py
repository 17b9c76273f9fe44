"""Heavy traffic of one kind at a time, on top of a trial's own: reads, holds, and large values."""

import concurrent.futures
import contextlib
import hashlib
import itertools
import os
import random
import re
import signal
import subprocess
import threading
import time

from cluster import EAGER
from resp import exchange, now
from scenarios import (REBUILD, Trial, cut_off, kill_all, kill_leader, kill_while_catching_up, pause_in_turn,
                       terminate_leader, wipe)
from workload import FOR_EVER, read_of

SMALL_MEMORY = 256 << 20
KIB = 1 << 10


@contextlib.contextmanager
def meanwhile(trial, *jobs):
    """Each job gets dice of its own and an event, and must return soon after that is set."""
    stopping = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(jobs)) as pool:
        running = [pool.submit(job, random.Random(trial.dice.random()), stopping) for job in jobs]
        try:
            yield
        finally:
            stopping.set()
        for job in running:
            job.result()


def found(cluster, **options):
    cluster.start_nodes(3, **options)
    cluster.run("init").check_returncode()


def ranges_within(cluster, start, end):
    return sum(start < r["start"] < end for r in cluster.ask("ranges"))


def crowds(cluster, verdicts, seed):
    """Nobody asks for a split among the crowd's keys, so each one there was made for their heat."""
    program, answers = f"{cluster.folder}/crowd", f"{cluster.folder}/crowd.txt"
    subprocess.run(["go", "build", "-o", program, "./crowd"], cwd=os.path.dirname(__file__), check=True)
    found(cluster, relayed=True)
    with Trial(cluster, verdicts, seed) as trial, open(answers, "w") as out, open(f"{program}.log", "w") as log:
        resps = ",".join(node.resp for node in cluster.nodes)
        crowd = subprocess.Popen([program, "-addr", cluster.addresses, "-resp", resps], stdout=out, stderr=log)
        cluster.children.append(crowd)
        trial.record.crowd = lines_of(answers)
        time.sleep(3)
        trial.inflict(pause_in_turn)
        for how in ("wholly", "deaf", "mute"):
            trial.inflict(cut_off, how, 6)
        for fault in (kill_leader, terminate_leader, pause_in_turn, kill_all, pause_in_turn):
            trial.inflict(fault)
        crowd.send_signal(signal.SIGINT)
        if crowd.wait(60):
            raise RuntimeError("the crowd failed")
        verdicts.cases["hot-splits"] += ranges_within(cluster, "crowd/", "crowd0")


def lines_of(path):
    with open(path) as file:
        yield from (line for line in file if line.endswith("\n"))


class Carts:
    """Makes and ends holds on one key by the hundred. Their number swells, stays and falls, again and again."""

    STOCK = 10**9

    def __init__(self, trial, key):
        self.trial, self.key, self.calls, self.serials = trial, key, [], itertools.count()
        trial.record.carts.append(self.calls)
        self.send([("STOCK.ADD", key, self.STOCK, "delivery")])

    def send(self, commands):
        """Keeps each definite answer, as if to a call that left with its first copy."""
        began = now()
        calls = self.trial.insist(commands, calls=[])
        for call in calls:
            call.sent = began
        self.calls += calls

    def __call__(self, dice, stopping):
        holds = []
        for crowd in itertools.cycle([3000] * 30 + [20] * 20):
            if stopping.is_set():
                break
            new = [f"h{next(self.serials)}" for _ in range(200)]
            ttls = [dice.choice((FOR_EVER, dice.randint(1, 4000))) for _ in new]
            self.send([("STOCK.RESERVE", self.key, name, dice.randint(1, 9), ttl) for name, ttl in zip(new, ttls)])
            holds += [name for name, ttl in zip(new, ttls) if ttl == FOR_EVER or dice.random() < 0.7]
            self.send([("STOCK.EXTEND", self.key, name, dice.randint(1, 4000))
                       for name in dice.sample(holds[-300:], 50) + dice.sample(holds, 20)])
            dice.shuffle(holds)
            self.send([(dice.choice(("STOCK.COMMIT", "STOCK.RELEASE")), self.key, name) for name in holds[crowd:]])
            del holds[crowd:]
            if dice.random() < 0.2:
                self.look()

    def look(self):
        self.send([("STOCK.HOLDS", self.key)])
        self.send([("STOCK.GET", self.key)])


def expire_together(trial):
    """20,000 holds in one range fall due within moments of each other."""
    keys = [f"carts/together/{next(trial.serials):04}/ledger" for _ in range(20)]
    trial.insist([("STOCK.ADD", key, 1000, "delivery") for key in keys], calls=[])
    holds = trial.insist([("STOCK.RESERVE", key, f"h{i}", 1, 3000) for i in range(1000) for key in keys], calls=[])
    last = max(holds, key=lambda hold: hold.answered)
    time.sleep(max(0, last.answered + 5.001 - now()))
    trial.record.expiries += [(last, read) for read in trial.insist([read_of(key) for key in keys], calls=[])]


def part_carts(trial, *keys):
    trial.split(list(keys))


def holds(cluster, verdicts, seed):
    """No name is forgotten here, so every command can be sent until it has a definite answer."""
    found(cluster, flags=("--id-window", "1h", EAGER))
    with Trial(cluster, verdicts, seed) as trial:
        trial.inflict(expire_together)
        shoppers = [Carts(trial, f"carts/{number}/ledger") for number in range(4)]
        with meanwhile(trial, *shoppers):
            for fault in (pause_in_turn, kill_leader, kill_all):
                trial.inflict(fault)
            trial.inflict(part_carts, shoppers[2].key)
            trial.inflict(kill_while_catching_up)
            trial.inflict(wipe, allowed=REBUILD)
            trial.inflict(part_carts, shoppers[1].key)
            for fault in (terminate_leader, pause_in_turn, kill_leader):
                trial.inflict(fault)
        trial.inflict(kill_all)
        time.sleep(6)
        for carts in shoppers:
            carts.look()
        trial.inflict(expire_together)


def digest(value):
    return hashlib.sha256(value.encode("latin-1")).hexdigest()[:16]


class Freight:
    """Writes values of up to 1 MiB over its own keys, and reads them back. The record gets their digests."""

    def __init__(self, trial, number):
        self.trial, self.keys = trial, [f"large/{i:02}/{number}/value" for i in range(24)]

    def send(self, node, commands):
        for call in exchange(node.resp, commands, [], timeout=3):
            if call.command[0] == "SET":
                call.command = (*call.command[:2], digest(call.command[2]))
            elif call.definite and type(call.reply) is str:
                call.reply = digest(call.reply)
            self.trial.record.large.append(call)

    def __call__(self, dice, stopping):
        while not stopping.wait(0.05):
            size, node = dice.choice((KIB, 15 * KIB, 17 * KIB, 100 * KIB, 1024 * KIB)), dice.choice(self.trial.nodes)
            keys = dice.sample(self.keys, min(len(self.keys), 2048 * KIB // size))
            self.send(node, [("SET", key, dice.randbytes(size).decode("latin-1")) for key in keys])
            self.send(dice.choice(self.trial.nodes), [("GET", key) for key in dice.sample(self.keys, 2)])

    def read_back(self):
        for node, key in itertools.product(self.trial.nodes, self.keys):
            self.send(node, [("GET", key)])


def starve(trial, seconds):
    """A node runs for one tenth of the time, in turns too short for the others to think it dead."""
    node, deadline = trial.dice.choice(trial.nodes), now() + seconds
    while now() < deadline:
        node.send_signal(signal.SIGSTOP)
        time.sleep(0.27)
        node.send_signal(signal.SIGCONT)
        time.sleep(0.03)


def leave_behind(trial, how, seconds):
    node = trial.busy_leader()
    node.stop() if how == "kill" else node.send_signal(signal.SIGSTOP)
    trial.outage(f"a {how} under large values", seconds)
    node.start() if how == "kill" else node.send_signal(signal.SIGCONT)


def note_memory(trial):
    for node in trial.nodes:
        with open(f"/proc/{node.pid}/status") as status:
            peak = int(re.search(r"VmHWM:\s*(\d+) kB", status.read())[1]) * KIB
        trial.note(f"{node.data} has used up to {peak >> 20} MiB")
        trial.record.memory.append((node.data, peak, SMALL_MEMORY))


def laggards(cluster, verdicts, seed):
    """Leaders wait 20 s for a follower here, so that it catches up by the log as well as by snapshots."""
    found(cluster, flags=("--memory", f"{SMALL_MEMORY >> 20}MiB", "--split-size", "4MiB", "--tune=follower-patience=20s"))
    with Trial(cluster, verdicts, seed) as trial:
        shippers = [Freight(trial, number) for number in range(4)]
        with meanwhile(trial, *shippers):
            for fault in ((starve, 15), (leave_behind, "pause", 10), (leave_behind, "kill", 10), (starve, 15),
                          (leave_behind, "pause", 25), (kill_while_catching_up,)):
                trial.inflict(*fault)
                note_memory(trial)
        trial.inflict(kill_all)
        for freight in shippers:
            freight.read_back()
        verdicts.cases["size-splits"] += ranges_within(cluster, "large/", "large0")
