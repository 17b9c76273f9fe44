"""Imports that are cut short and run again, while nodes fail and what has arrived is being sold."""

import collections
import csv
import io
import signal
import time

from cluster import ID_WINDOW, eventually
from pressure import meanwhile
from resp import exchange, now
from scenarios import CATCH_UP, Trial, blackout, kill_all, kill_leader, pause_in_turn

ROWS = 600_000
SKIPPED = 3  # The exit status of a run that finds every row set by earlier ones.
WATCHED = 1000  # One row in this many is sold from, so every block of 1,024 has one.


class Import:
    """One file, and the sales from it."""

    def __init__(self, trial, folder=""):
        self.trial, self.cluster = trial, trial.cluster
        self.prefix = f"import/{next(trial.serials):04}/{folder}"
        self.path = f"{self.cluster.folder}/counts.csv"
        self.counts = {f"{self.prefix}{row:06}": 10_000 + row % 997 for row in range(ROWS)}
        self.watched, self.sold = list(self.counts)[::WATCHED], collections.Counter()
        self.write(self.counts.items())

    def write(self, rows):
        with open(self.path, "w") as file:
            csv.writer(file).writerows(rows)

    def start(self):
        return self.cluster.spawn("import", self.path, "--addr", self.cluster.addresses, "--ranges", "6")

    def arrived(self, keys):
        calls = exchange(self.trial.dice.choice(self.trial.nodes).resp, [("STOCK.GET", key) for key in keys], [])
        return any(call.definite and call.reply != [0, 0] for call in calls)

    def sell(self):
        """Sells one of each watched row that has arrived, and returns how many had."""
        name = f"sale{next(self.trial.serials)}"
        sales = self.trial.insist([("STOCK.ADD", key, -1, name) for key in self.watched], calls=[], timeout=ID_WINDOW)
        sold = [call.command[1] for call in sales if not call.code]
        self.sold.update(sold)
        return len(sold)

    def exported(self):
        export = self.cluster.run("export", "--start", self.prefix, "--end", self.prefix + "~")
        export.check_returncode()
        return [(key, int(count)) for key, count in csv.reader(io.StringIO(export.stdout)) if key != "key"]


def cut_short(trial, how, fault=None):
    interfere(Import(trial), how, fault)


def interfere(job, how, fault):
    trial = job.trial
    process = job.start()
    if not eventually(lambda: job.arrived(job.watched[::20]), CATCH_UP, every=0):
        raise TimeoutError("an import sent nothing")
    # A frozen importer leaves its blocks on their way, and cannot record that they arrived.
    process.send_signal(signal.SIGSTOP)
    arrived = job.sell()
    trial.note(f"{arrived} of {len(job.watched)} watched rows had arrived")
    trial.verdicts.cases["import-resumed"] += 0 < arrived < len(job.watched)
    if how.startswith("kill"):
        process.kill()
    if how in ("kill, and wait", "freeze"):
        time.sleep(3.2 * ID_WINDOW)
    if how == "interrupt":
        process.send_signal(signal.SIGINT)
    if how == "kill":
        process = job.start()
    process.send_signal(signal.SIGCONT)
    if fault:
        time.sleep(trial.dice.uniform(0, 0.05))
        fault(trial)
    finish(job, process)


def finish(job, process):
    """Runs the import until it says that it is done, and once more, with sales between the runs."""
    job.trial.insist([("STOCK.GET", key) for key in job.watched], calls=[])
    statuses = []
    while len(statuses) < 4 and statuses[-2:] not in ([0, SKIPPED], [SKIPPED, SKIPPED]):
        job.sell()
        statuses.append(process.wait(3 * CATCH_UP))
        job.sell()
        process = job.start()
    statuses.append(process.wait(3 * CATCH_UP))
    job.trial.note(f"the imports exited with {statuses}")
    job.trial.verdicts.expect("command-line", statuses[-1] == SKIPPED, "an import never finished:", statuses)
    job.trial.record.imports.append((job.counts, job.sold, job.exported()))


def imports(cluster, verdicts, seed):
    cluster.start_dev()
    with Trial(cluster, verdicts, seed) as trial:
        for how, fault in (("interrupt", None), ("interrupt", kill_all), ("kill", None), ("kill", kill_leader),
                           ("kill, and wait", None), ("freeze", None), ("leave", kill_all), ("leave", pause_in_turn),
                           ("leave", blackout)):
            trial.inflict(cut_short, how, fault)


def shuffled(trial, how, fault=None):
    """A file in no order, which is too large to be sorted in one piece, and then a second one over the same keys.

    Rows that nobody sells are read all along. Half of them exist beforehand, so the nodes have them cached.
    """
    job = Import(trial, "a-long-name-for-a-department/")
    rows = list(job.counts.items())
    trial.dice.shuffle(rows)
    job.write(rows)
    reads, deadlines = {key: [] for key in list(job.counts)[WATCHED // 2::WATCHED]}, []
    trial.record.watches += [((0, job.counts[key], 2 * job.counts[key]), reads[key], deadlines) for key in reads]
    trial.insist([("STOCK.SET", key, 0, "empty") for key in list(reads)[::2]], calls=[])

    def look():
        for call in trial.insist([("STOCK.GET", key) for key in reads], calls=[]):
            reads[call.command[1]].append(call)

    def keep_looking(_, stopping):
        while not stopping.is_set():
            look()

    with meanwhile(trial, keep_looking):
        interfere(job, how, fault)
        deadlines.append(now())
        job.write((key, 2 * count) for key, count in rows)
        if job.start().wait(3 * CATCH_UP):
            raise RuntimeError("an import into a healthy cluster failed")
        deadlines.append(now())
    look()
    trial.record.imports.append(({key: 2 * count for key, count in job.counts.items()}, {}, job.exported()))


def shuffled_imports(cluster, verdicts, seed):
    cluster.start_dev()
    with Trial(cluster, verdicts, seed) as trial:
        for how, fault in (("interrupt", kill_all), ("kill", kill_leader), ("kill, and wait", None),
                           ("leave", pause_in_turn)):
            trial.inflict(shuffled, how, fault)
