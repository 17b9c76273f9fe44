"""Run files that are damaged, removed or exchanged, on nodes that have too few descriptors to keep them all open."""

import contextlib
import pathlib
import shutil
import signal
import time

from checks import PROBE
from cluster import Cluster, eventually
from model import Op, Stock
from pressure import meanwhile
from resp import exchange
from scenarios import REBUILD, Trial, kill_all
from workload import FOR_EVER

ROWS = 6000  # for each keeper
RANGES = 120


class Keeper:
    """Has rows to itself and waits for every outcome, so the model gives each answer beforehand."""

    def __init__(self, trial, number, check="damaged-files"):
        self.trial, self.prefix, self.check = trial, f"kept/{number}/", check
        self.keys = [f"{self.prefix}{row:05}" for row in range(ROWS)]
        self.states, self.named = dict.fromkeys(self.keys, Stock.initial), []
        for i in range(0, ROWS, 1000):
            self.send([("STOCK.ADD", key, trial.dice.randrange(10**9), "delivery") for key in self.keys[i:i + 1000]])
        trial.split(self.keys[::2 * ROWS // RANGES])

    def send(self, commands):
        for call in self.trial.insist(commands, calls=[], timeout=REBUILD):
            verb, key, *arguments = call.command
            self.states[key], answer = Stock().step(self.states[key], Op(verb, tuple(arguments), None, call))
            if verb == "STOCK.HOLDS" and call.code is None:
                call.reply = [hold[:2] for hold in call.reply]
            self.trial.record.foretold.append((self.check, call, answer))
            if verb in ("STOCK.ADD", "STOCK.DEL", "STOCK.RESERVE"):
                self.named.append(call.command)

    def command(self, key, dice):
        name, live = f"n{next(self.trial.serials)}", sorted(self.states[key][1])
        return dice.choice((
            ("STOCK.GET", key), ("STOCK.HOLDS", key), ("EXISTS", key), ("STOCK.DEL", key, name),
            ("STOCK.ADD", key, dice.randrange(10**9), name), ("STOCK.RESERVE", key, name, dice.randint(1, 9), FOR_EVER),
            (dice.choice(("STOCK.COMMIT", "STOCK.RELEASE")), key, live[0][0]) if live else ("STOCK.GET", key),
        ))

    def scan(self, first, count):
        keys = self.keys[first:first + count]
        call, = self.trial.insist([("RANGE", keys[0], keys[-1] + "\0")], calls=[], timeout=REBUILD)
        rows = [[key, Stock().step(self.states[key], Op("STOCK.GET", (), None, call))[1]]
                for key in keys if self.states[key][0] is not None]
        if call.code is None:  # A probe shows only that its range works.
            call.reply = [row for row in call.reply if not row[0].endswith(PROBE)]
        self.trial.record.foretold.append((self.check, call, rows))

    def __call__(self, dice, stopping):
        while not stopping.wait(0.1):
            self.send([self.command(key, dice) for key in dice.sample(self.keys, 60)])
            self.send({command[1]: command for command in dice.sample(self.named, 20)}.values())
            self.scan(dice.randrange(ROWS), 150)


def runs_of(node):
    return sorted(pathlib.Path(node.data).glob("state/**/*.run"))


def flip(path, _, dice):
    with open(path, "r+b") as file:
        at = dice.randrange(path.stat().st_size or 1)
        file.seek(at)
        byte = file.read(1) or b"\0"
        file.seek(at)
        file.write(bytes([byte[0] ^ 1 << dice.randrange(8)]))


def truncate(path, _, dice):
    with open(path, "r+b") as file:
        file.truncate(dice.choice((0, path.stat().st_size // 2)))


def remove(path, *_):
    path.unlink()


def exchange_for(path, others, _):
    """Puts a sound file in its place: the most alike in size of those that differ."""
    own = path.read_bytes()
    path.write_bytes(min((other for other in others if other != own), key=lambda other: abs(len(other) - len(own))))


def contents(paths):
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            yield path.read_bytes()


def damage(trial, harm, when, share):
    """Harms a share of one node's files. The node is started whenever it exits, as a supervisor would do."""
    node = trial.busy_leader()
    if when == "stopped":
        node.stop()
    logged = pathlib.Path(node.log).stat().st_size
    others = list(contents(path for other in trial.nodes for path in runs_of(other)))
    paths = runs_of(node)
    for path in trial.dice.sample(paths, max(1, int(share * len(paths)))):
        with contextlib.suppress(FileNotFoundError):
            harm(path, others, trial.dice)
            trial.verdicts.cases["files-harmed"] += 1
    trial.note(f"{node.data} had {len(paths)} run files")

    def supervise(_, stopping):
        while not stopping.wait(0.5):
            if not node.running():
                trial.note(f"{node.data} is started")
                node.start()

    def verified():
        return trial.cluster.run("verify", "--timeout", "5s").returncode == 0

    with meanwhile(trial, supervise):
        time.sleep(4)
        if when == "running" and verified():  # Files that are open or cached may hide the harm until a restart.
            node.send_signal(signal.SIGKILL)
            time.sleep(1)
        if not eventually(verified, REBUILD):
            raise TimeoutError(f"{node.data} was not rebuilt in {REBUILD} s")
    aside = pathlib.Path(node.data, "aside")
    if aside.exists():
        with open(node.log) as log:
            log.seek(logged)
            trial.verdicts.expect("damage-named", ".run" in log.read(), node.log, "names no file after", harm.__name__)
        shutil.rmtree(aside)
    else:  # Only what is no longer read was harmed. It must not lie in wait until another node's turn.
        trial.note("the harm was never noticed")
        node.stop()
        node.wipe_disk()
        node.start()


def check_older_file(cluster, verdicts):
    """An older file of the same rows, whose pages are sound and lie in the same places, is copied over an open one."""
    keys = [f"k{row:05}" for row in range(20_000)]
    cluster.start_nodes(3, flags=["--tune=tree-bytes=8192"])
    cluster.run("init").check_returncode()

    def load(count):
        cluster.run("import", "-", stdin="".join(f"{key},{count}\n" for key in keys)).check_returncode()
        time.sleep(8)  # The rows are saved, and then compacted.

    load(1111)
    older = max(contents(runs_of(cluster.nodes[0])), key=len)
    load(2222)
    cluster.run("stock", "get", keys[0]).check_returncode()  # The leader opens its file.
    addresses = {node["id"]: node["addr"] for node in cluster.ask("status")["nodes"]}
    leader, = (node for node in cluster.nodes if node.addr == addresses[cluster.ask("ranges")[0]["leader"]])
    if not runs_of(leader) or older in contents(runs_of(leader)):
        raise RuntimeError("the second import has not replaced the leader's file")
    for path in runs_of(leader):
        path.write_bytes(older)
    other = cluster.nodes[leader.index - 1]

    def answer(*command):
        return next((call for call in exchange(other.resp, [command], []) if call.definite), None)

    for key in keys[500::1000]:
        for command, right in ((("STOCK.GET", key), [2222, 0]), (("STOCK.ADD", key, 1, "one more"), 2223)):
            call = eventually(lambda: answer(*command), 60)
            verdicts.expect("older-file", call and call.answer == right, call or command, "and not", right)


def files(cluster, verdicts, seed):
    with Cluster(cluster.binary, f"{cluster.folder}/older") as older:
        check_older_file(older, verdicts)
    cluster.start_nodes(3, flags=("--id-window", "1h", "--tune=tree-bytes=8192"), descriptors=1024)
    cluster.run("init").check_returncode()
    with Trial(cluster, verdicts, seed) as trial:
        keepers = [Keeper(trial, number) for number in range(2)]
        with meanwhile(trial, *keepers):
            for fault in ((exchange_for, "running", 0.5), (exchange_for, "stopped", 0.02), (flip, "running", 1),
                          (remove, "running", 0.5), (truncate, "running", 0.5), (flip, "stopped", 0.05),
                          (remove, "stopped", 0.02), (truncate, "stopped", 0.02)):
                trial.inflict(damage, *fault, allowed=REBUILD)
            trial.inflict(kill_all)
        for keeper in keepers:
            keeper.scan(0, ROWS)
