"""Faults under load. Each scenario has a cluster of its own, and leaves a record for the checks."""

import base64
import concurrent.futures
import itertools
import random
import signal
import threading
import time

from chains import Chains
from checks import PROBE, Record, judge
from cluster import EAGER, ID_WINDOW, eventually
from resp import Connection, exchange, now
from workload import LANES, Workload, key_name, read_of

CATCH_UP = 60
REBUILD = 300  # For a node whose disk was emptied or rolled back.
BACKGROUND_RATE = 5000


def exact_start(listed):
    return base64.b64decode(listed["start_base64"]).decode("latin-1") if "start_base64" in listed else listed["start"]


class Trial:
    """An initialized cluster with recorded clients, background load and splits, all going on until finish."""

    def __init__(self, cluster, verdicts, seed, via="client"):
        self.cluster, self.nodes, self.verdicts = cluster, cluster.nodes, verdicts
        self.dice, self.record, self.serials = random.Random(seed), Record(), itertools.count()
        self.splits, self.splitting, self.events = [], threading.Lock(), {}
        bench = ["--addr", cluster.addresses, "--catalogue", "load", "--keys", "20000", "--ranges", "8",
                 "--id-window", f"{ID_WINDOW}s", "--via", via]
        cluster.run("bench", *bench, "--load-only").check_returncode()
        self.load = cluster.spawn("bench", *bench, "--reuse", "--rate", str(BACKGROUND_RATE), "--duration", "30m")
        self.split([key_name(lane, 0) for lane in range(LANES)])
        self.workload = Workload(self.nodes, self.record.calls, seed)
        for node in self.nodes:
            Chains(node, self.record.chains, random.Random(f"{seed}/chain{node.index}"), self.workload.stopping).start()
        threading.Thread(target=self.keep_splitting, args=(random.Random(seed),), daemon=True).start()
        self.watch_expiries()
        self.watch_extensions()

    def note(self, text):
        with open(f"{self.cluster.folder}/timeline.txt", "a") as timeline:
            print(f"{now():.4f} {time.strftime('%T')} {text}", file=timeline)

    def split(self, keys):
        if self.cluster.run("split", "--timeout", "5s", *keys).returncode == 0:
            self.splits += keys

    def keep_splitting(self, dice):
        while not self.workload.stopping.wait(0.7):
            with self.splitting:
                self.split([key.name for key in dice.sample(self.workload.keys, 2)])

    def fresh_keys(self, count, kind):
        return [f"audit/{self.dice.randrange(LANES):02}/x{next(self.serials):04}/{kind}" for _ in range(count)]

    def insist(self, commands, nodes=None, timeout=CATCH_UP, calls=None):
        """Sends commands that bear repeating until each has a definite answer, and returns those calls."""
        answered, deadline = {}, now() + timeout
        commands = [tuple(map(str, command)) for command in commands]
        while missing := [command for command in commands if command not in answered]:
            if now() > deadline:
                raise TimeoutError(f"no definite answer in {timeout} s to {len(missing)} like {missing[0]}")
            node = self.dice.choice(nodes or self.nodes)
            sent = exchange(node.resp, missing, self.record.calls if calls is None else calls)
            answered.update((call.command, call) for call in sent if call.definite)
            time.sleep(0.05)
        return [answered[command] for command in commands]

    def watch_expiries(self):
        """Holds in ranges that nothing else touches. Each is read once: just before its ttl, or 2 s after."""
        keys = [f"idle/{next(self.serials):04}/ledger" for _ in range(16)]
        self.split(keys)
        self.insist([("STOCK.ADD", key, 5, "delivery") for key in keys])
        holds = self.insist([("STOCK.RESERVE", key, "cart", 2, 1500) for key in keys])
        for some, moment in ((holds[:6], holds[0].sent + 1.3), (holds[6:], max(h.answered for h in holds) + 3.501)):
            time.sleep(max(0, moment - now()))
            self.record.expiries += zip(some, self.insist([read_of(hold.command[1]) for hold in some]))

    def watch_extensions(self):
        """Likewise for holds of a second that are extended to four, and then asked to last a millisecond."""
        keys = [f"idle/{next(self.serials):04}/ledger" for _ in range(8)]
        self.split(keys)
        self.insist([("STOCK.ADD", key, 5, "delivery") for key in keys])
        grants = self.insist([command for key in keys for command in (
            ("STOCK.RESERVE", key, "cart", 2, 1000), ("STOCK.EXTEND", key, "cart", 4000), ("STOCK.EXTEND", key, "cart", 1))])
        holds = [grants[i:i + 3] for i in range(0, len(grants), 3)]
        for some, moment in ((holds[:4], grants[0].sent + 3.8), (holds[4:], max(g.answered for g in grants) + 6.001)):
            time.sleep(max(0, moment - now()))
            reads = self.insist([read_of(reserve.command[1]) for reserve, *_ in some])
            self.record.expiries += [(reserve, read, *rest) for (reserve, *rest), read in zip(some, reads)]

    def busy_leader(self):
        """The node that leads the range of a key which the clients are writing."""
        key = self.dice.choice(self.workload.keys).name
        leader = max((r for r in self.cluster.ask("ranges") if r["start"] <= key), key=lambda r: r["start"])["leader"]
        addresses = {node["id"]: node["addr"] for node in self.cluster.ask("status")["nodes"]}
        return next((node for node in self.nodes if node.addr == addresses.get(leader)), self.nodes[0])

    def inflict(self, fault, *arguments, allowed=CATCH_UP):
        name = " ".join(getattr(word, "__name__", str(word)) for word in (fault, *arguments))
        time.sleep(self.dice.uniform(0.5, 1.5))
        self.note(name)
        fault(self, *arguments)
        self.recover(name, allowed)

    def recover(self, fault, allowed=CATCH_UP):
        """Times how long it takes until every range has had a new write, and every replica has applied it."""
        began = now()
        self.note("healed")
        with self.splitting:
            ranges = self.await_catch_up(began + allowed)
            self.record.recoveries.append((fault, now() - began if ranges else float("inf"), allowed))
            if not ranges:
                raise TimeoutError(f"not whole {allowed} s after {fault}:\n{self.cluster.run('status').stdout}")
            self.record.listings.append((ranges, list(self.splits)))
        self.note(f"caught up in {now() - began:.1f} s")
        verify = self.cluster.run("verify", "--timeout", "60s")
        self.record.verifications.append((verify.returncode, f"after {fault}: {verify.stdout}{verify.stderr}"))
        try:
            self.insist([("RANGE", "audit/", "audit0")])
        except TimeoutError as failure:
            self.verdicts.fail("range", f"after {fault}:", failure)
        for node in self.nodes:
            self.events[node.pid] = node.events()

    def await_catch_up(self, deadline):
        def listing():
            ranges = self.cluster.ask("ranges")
            return ranges if ranges and all(r["leader"] for r in ranges) else None

        def caught_up():
            status, ranges = self.cluster.ask("status"), listing()
            self.note(f"status: {status and status['troubled'][:3]}")
            whole = (status and ranges and not status["unavailable"] and not status["under_replicated"]
                     and [node["live"] for node in status["nodes"]] == [True] * len(self.nodes))
            return whole and all(replica["applied"] >= goals.get(r["id"], 0)
                                 for r in ranges for replica in r["replicas"]) and ranges

        probes = [("SET", exact_start(r) + PROBE, now()) for r in eventually(listing, deadline - now()) or ()]
        self.insist(probes, timeout=deadline - now(), calls=[])
        goals = {r["id"]: max(replica["commit"] for replica in r["replicas"])
                 for r in eventually(listing, deadline - now()) or ()}
        return eventually(caught_up, deadline - now())

    def outage(self, name, seconds):
        """Lets a minority's fault last, during which the others must serve."""
        began = now()
        time.sleep(seconds)
        self.record.outages.append((name, began, now()))

    def finish(self):
        self.watch_expiries()
        self.verdicts.expect("ran", self.load.poll() is None, "the background load ended early")
        self.workload.stop()
        self.record.faults_ended = now()
        keys = sorted({call.command[1] for call in list(self.record.calls) if call.command[0] != "RANGE"})
        self.insist([read_of(key) for key in keys])
        self.recover("the end of the traffic")

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        try:
            if not failure:
                self.finish()
        finally:
            self.workload.stop()
            self.inspect_nodes()
            self.cluster.close()
            with open(f"{self.cluster.folder}/history.txt", "w") as history:
                history.writelines(f"{call}\n" for call in self.record.calls)
            judge(self.record, self.verdicts)

    def inspect_nodes(self):
        for node in self.nodes:
            with open(node.log) as log:
                panics = [line for line in log if line.startswith(("panic:", "fatal error:"))]
            self.verdicts.expect("no-crash", not panics and (node.running() or not node.pid), node.log, *panics)
        for events in self.events.values():
            self.verdicts.cases["snapshots"] += events["snapshot-installed"]
            self.verdicts.cases["compactions"] += events.get("compaction-committed", 0)  # Unlisted until the first.
            if events["checksum-mismatch"]:
                self.verdicts.fail("checksums", "a node's own check found a difference")


def kill_leader(trial):
    node = trial.busy_leader()
    node.stop()
    time.sleep(3)
    node.start()


def terminate_leader(trial):
    node = trial.busy_leader()
    node.stop(signal.SIGTERM)
    node.start()


def kill_while_catching_up(trial):
    node = trial.busy_leader()
    node.stop()
    time.sleep(5)
    for _ in range(4):
        node.start()
        time.sleep(trial.dice.uniform(0.2, 1))
        node.stop()
    node.start()


def pause_in_turn(trial):
    for node in trial.dice.sample(trial.nodes, 3):
        node.send_signal(signal.SIGSTOP)
        time.sleep(trial.dice.uniform(1, 3))
        node.send_signal(signal.SIGCONT)


def long_pause(trial):
    """Writes lie in a paused node while their copies go through the others, until their ids are long forgotten."""
    node, calls = trial.busy_leader(), trial.record.calls
    established = Connection(node.resp, calls)
    established.send([read_of(key) for key in trial.fresh_keys(1, "value")])
    established.wait(10)
    node.send_signal(signal.SIGSTOP)
    time.sleep(0.5)
    connections = established, Connection(node.resp, calls)
    writes = [("STOCK.ADD", key, 7, "late") for key in trial.fresh_keys(16, "ledger")]
    trial.record.held_up += connections[0].send(writes[:8]) + connections[1].send(writes[8:])
    trial.insist(writes, [other for other in trial.nodes if other is not node])
    trial.outage("a long pause", 3.2 * ID_WINDOW)
    node.send_signal(signal.SIGCONT)
    for connection in connections:
        connection.wait(5)


def late_copies(trial, whom, windows):
    """Copies are sent just within the id window, to a node that is paused until after it has closed."""
    node = trial.busy_leader()
    paused = trial.nodes if whom == "all" else [node]
    connection = Connection(node.resp, trial.record.calls)
    writes = [("STOCK.ADD", key, 7, "late") for key in trial.fresh_keys(24, "ledger")]
    began = now()
    trial.insist(writes)
    time.sleep(max(0, began + 0.85 * ID_WINDOW - now()))
    for one in paused:
        one.send_signal(signal.SIGSTOP)
    if now() < began + 0.95 * ID_WINDOW:
        connection.send(writes)
        trial.verdicts.cases["late-repeats"] += len(writes)
    time.sleep(windows * ID_WINDOW)
    for one in paused:
        one.send_signal(signal.SIGCONT)
    connection.wait(10)


def blackout(trial):
    """No node runs for longer than the id window, so the cluster's time falls behind that of its Go clients."""
    for node in trial.nodes:
        node.send_signal(signal.SIGKILL)
    time.sleep(1.5 * ID_WINDOW)
    kill_all(trial)


def set_back(trial):
    """One node sleeps through a blackout of the others, and wakes far ahead of them. That must age nothing."""
    survivor = trial.busy_leader()
    others = [node for node in trial.nodes if node is not survivor]
    survivor.send_signal(signal.SIGSTOP)
    for node in others:
        node.stop()
    time.sleep(2.5 * ID_WINDOW)
    for node in others:
        node.start()
    keys = trial.fresh_keys(24, "ledger")
    trial.insist([read_of(key) for key in keys], others)
    began = now()
    writes = [("STOCK.ADD", key, 7, "behind") for key in keys]
    trial.insist(writes, others)
    holds = trial.insist([("STOCK.RESERVE", key, "cart", 2, 1000 * ID_WINDOW) for key in keys], others)
    survivor.send_signal(signal.SIGCONT)
    for share in (0.2, 0.5, 0.85):
        time.sleep(max(0, began + share * ID_WINDOW - now()))
        for node in trial.nodes:
            if now() < began + 0.95 * ID_WINDOW:
                repeats = exchange(node.resp, writes, trial.record.calls, timeout=1)
                trial.verdicts.cases["set-back"] += sum(call.definite for call in repeats)
    trial.record.expiries += zip(holds, trial.insist([read_of(key) for key in keys]))


def overlapping(trial, seconds):
    """Kills, pauses and restarts at random, of up to three nodes at once. Some last until the node is replaced."""
    def harass(nodes, dice):
        while now() < deadline:
            node, length = dice.choice(nodes), dice.choice((0, 0.3, 1, 2, 3, 9))
            if dice.random() < 0.4:
                trial.note(f"pause {node.data} for {length} s")
                node.send_signal(signal.SIGSTOP)
                time.sleep(length)
                node.send_signal(signal.SIGCONT)
            else:
                trial.note(f"stop {node.data} for {length} s")
                node.stop(dice.choice((signal.SIGKILL, signal.SIGKILL, signal.SIGTERM)))
                time.sleep(length)
                node.start()
            time.sleep(dice.uniform(0.5, 5))

    deadline = now() + seconds
    groups = [trial.nodes[i::3] for i in range(3)]
    with concurrent.futures.ThreadPoolExecutor() as pool:
        list(pool.map(harass, groups, [random.Random(trial.dice.random()) for _ in groups]))


def drain(trial):
    for verb in ("drain", "activate"):
        trial.cluster.run("node", verb, "n2").check_returncode()


def kill_all(trial, how="kill"):
    for node in trial.nodes:
        node.send_signal(signal.SIGKILL)
    for node in trial.nodes:
        node.stop()
        if how == "reboot":
            node.reboot()
    for node in trial.nodes:
        node.start()


def lose_majority(trial):
    victims = trial.dice.sample(trial.nodes, len(trial.nodes) - 1)
    for node in victims:
        node.stop()
    time.sleep(6)
    for node in victims:
        node.start()


def wipe(trial):
    node = trial.busy_leader()
    node.stop()
    node.wipe_disk()
    node.start()


def roll_back(trial, how):
    node = trial.busy_leader()
    node.copy_disk()
    time.sleep(4)
    node.stop()
    node.restore_disk()
    if how == "reboot":
        node.reboot()
    node.start()


def cut_off(trial, how, seconds):
    relays, leader = trial.cluster.relays, trial.busy_leader().index
    others = [node.index for node in trial.nodes if node.index != leader]
    trial.dice.shuffle(others)
    inside, outside = [leader], others
    if how == "two":
        inside, outside = [leader, others[0]], others[1:]
    if how == "partly":
        outside = others[:2]
    relays.held.value = 0
    if how != "deaf":
        relays.cut(inside, outside)
    if how != "mute":
        relays.cut(outside, inside)
    trial.outage(f"a partition ({how})", seconds)
    if how == "wholly":
        confirm_isolation(trial, trial.nodes[leader])
    relays.heal()
    if not relays.held.value:
        raise RuntimeError(f"a partition ({how}) stopped no traffic")


def confirm_isolation(trial, node):
    calls = exchange(node.resp, [read_of(key.name) for key in trial.workload.keys], trial.record.calls, timeout=1)
    if not calls or any(call.definite for call in calls):
        trial.verdicts.fail("ran", "a node that was cut off is dead, or still answers")


def acknowledge_without(trial, absent):
    """Returns reads of keys that only the other two nodes have."""
    absent.stop()
    keys = trial.fresh_keys(12, "ledger")
    trial.insist([("STOCK.ADD", key, 9, "unshared") for key in keys], [n for n in trial.nodes if n is not absent])
    return [read_of(key) for key in keys]


def expect_waiting(trial, nodes, reads, seconds):
    deadline = now() + seconds
    while now() < deadline:
        for node in nodes:
            writes = [("STOCK.ADD", key, 1, f"w{next(trial.serials)}") for _, key in trial.dice.sample(reads, 2)]
            trial.record.forbidden += exchange(node.resp, reads + writes, trial.record.calls, timeout=2)
        time.sleep(0.5)
    status = trial.cluster.ask("status")
    trial.verdicts.expect("command-line", status["unavailable"] and all(r["why"] for r in status["troubled"]), status)


def old_disk_without_witness(trial, how):
    """Only A and B have some writes. B is rolled back and A goes down: B and C must wait for A."""
    a, b, c = trial.dice.sample(trial.nodes, 3)
    b.copy_disk()
    trial.recover("copying a disk")
    reads = acknowledge_without(trial, c)
    b.stop()
    b.restore_disk()
    if how == "reboot":
        b.reboot()
    a.stop()
    b.start()
    c.start()
    expect_waiting(trial, (b, c), reads, 12)
    b.stop()  # It must still be recovering after a restart.
    b.start()
    expect_waiting(trial, (b, c), reads, 8)
    a.start()


def intact_disk_without_witness(trial, how):
    """The same, but B's disk is intact. B and C go on without A: unaided, or after a reboot by larch recover."""
    a, b, c = trial.dice.sample(trial.nodes, 3)
    reads = acknowledge_without(trial, c)
    a.stop()
    b.stop()
    if how == "reboot":
        b.reboot()
    b.start()
    c.start()
    if how == "reboot":
        expect_waiting(trial, (b, c), reads, 10)
        recover = trial.cluster.run("recover", "--excuse")
        trial.verdicts.expect("command-line", recover.returncode == 0, "recover:", recover.stderr)
    began = now()
    trial.insist(reads, (b, c))
    trial.record.recoveries.append((f"the loss of A and a {how} of B", now() - began, CATCH_UP))
    trial.outage("the absence of A", 5)
    a.start()


def processes(cluster, verdicts, seed):
    cluster.start_dev(tuning=[EAGER])
    with Trial(cluster, verdicts, seed) as trial:
        for fault in (kill_leader, pause_in_turn, kill_all, long_pause, terminate_leader, kill_while_catching_up,
                      lose_majority, kill_all):
            trial.inflict(fault)
        trial.inflict(wipe, allowed=REBUILD)
        trial.inflict(roll_back, "kill", allowed=REBUILD)
        trial.inflict(kill_all, "reboot")
        trial.inflict(roll_back, "reboot", allowed=REBUILD)


def network(cluster, verdicts, seed):
    cluster.start_nodes(5, relayed=True)
    cluster.run("init").check_returncode()
    with Trial(cluster, verdicts, seed, via="redis") as trial:
        for how, seconds in (("wholly", 2.5 * ID_WINDOW), ("deaf", 7), ("mute", 7), ("two", 7), ("partly", 7)):
            trial.inflict(cut_off, how, seconds)
        trial.inflict(long_pause)
        trial.inflict(kill_while_catching_up)
        trial.inflict(wipe, allowed=REBUILD)
        trial.inflict(kill_all)


def disks(cluster, verdicts, seed):
    cluster.start_dev()
    with Trial(cluster, verdicts, seed) as trial:
        for how in ("kill", "reboot"):
            trial.inflict(old_disk_without_witness, how, allowed=REBUILD)
            trial.inflict(intact_disk_without_witness, how)
        trial.inflict(late_copies, "one", 0.9)
        trial.inflict(late_copies, "one", 1.1)
        trial.inflict(late_copies, "one", 2.6)  # by when the ids are forgotten
        trial.inflict(late_copies, "all", 2.5)


def clocks(cluster, verdicts, seed):
    cluster.start_dev(tuning=[EAGER])
    with Trial(cluster, verdicts, seed) as trial:
        for whom in ("one", "all"):
            for windows in (0.2, 0.4):
                trial.inflict(late_copies, whom, windows)
        trial.inflict(set_back)
        trial.inflict(blackout)
        trial.inflict(late_copies, "one", 0.4)
        trial.inflict(late_copies, "one", 2.6)
        trial.inflict(long_pause)
        trial.inflict(set_back)


def churn(cluster, verdicts, seed):
    cluster.start_dev("--nodes", "5", "--replace-after", "6s", tuning=[EAGER])
    with Trial(cluster, verdicts, seed) as trial:
        for _ in range(3):
            trial.inflict(overlapping, 35)
        trial.inflict(drain)
        trial.inflict(kill_all, "reboot")
