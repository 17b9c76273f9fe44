#!/usr/bin/env python3
"""Writes stopped.tar.gz and killed.tar.gz: the data folders of clusters that build 950f4fe has run.

Usage: make_folders.py LARCH, where LARCH is that build. make.sh builds it and runs this.
With the release of a later format N, make_folders.py LARCH N writes stopped-formatN.tar.gz and killed-formatN.tar.gz,
which also have carts, and under-way-formatN.tar.gz. Further arguments, such as "stopped", choose among the three.

Each archive has a folder for each node, the nodes' ports, and answers.txt. That has lines of
the form "COMMAND -> REPLY", which the upgraded cluster must answer so, in order. A reply of "A | B" allows both.
"""
import atexit
import itertools
import json
import os
import pathlib
import random
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import urllib.request
from functools import partial

LARCH = os.path.abspath(sys.argv[1])
FORMAT = int(sys.argv[2]) if len(sys.argv) > 2 else 8
if FORMAT >= 11:
    os.environ["LARCH_PLAIN_COUNTERS"] = "true"  # for the shoppers' INCR
HOUR, DAY = 3_600_000, 86_400_000
ROWS = "".join(f"imported/{i:03},{i + 10}\n" for i in range(50))


class Cluster:
    def __init__(self, name, first_port, flags):
        self.name, self.first_port, self.flags = name, first_port, flags.split()
        self.scratch = tempfile.TemporaryDirectory()
        self.dir, self.nodes, self.ports = pathlib.Path(self.scratch.name), [], []
        for _ in range(3):
            self.add_node()
        self.larch("init", "--addr", ",".join(p["addr"] for p in self.ports))

    def add_node(self, *flags):
        n = len(self.nodes)
        addr, resp, http = (f"127.0.0.1:{self.first_port + 3 * n + i}" for i in range(3))
        self.ports.append({"addr": addr, "resp": resp, "http": http})
        self.nodes.append(subprocess.Popen(
            [LARCH, "start", "--data", f"node{n + 1}", "--marks", "marks", "--listen", addr, "--resp", resp,
             "--http", http, "--memory", "512MiB", "--tune", "segment-bytes=262144", *self.flags, *flags],
            cwd=self.dir, stderr=subprocess.DEVNULL))
        atexit.register(self.nodes[-1].kill)

    def begin(self, *args):
        return subprocess.Popen([LARCH, *args], cwd=self.dir, env={"LARCH_ADDR": self.ports[0]["addr"]},
                                stdout=subprocess.PIPE, text=True)

    def larch(self, *args):
        verb = self.begin(*args)
        output = verb.communicate()[0]
        assert verb.returncode == 0, args
        return output.strip()

    def metric(self, node, name):
        with urllib.request.urlopen(f"http://{self.ports[node]['http']}/metrics") as page:
            return sum(int(line.split()[1]) for line in page if line.startswith(name.encode() + b" "))

    def replicas_on(self, node):
        return self.metric(node, "larch_replicas")

    def end(self, how):
        for node in self.nodes:
            node.send_signal(how)
        for node in self.nodes:
            node.wait()

    def archive(self, answers):
        (self.dir / "ports.json").write_text(json.dumps(self.ports))
        (self.dir / "answers.txt").write_text("".join(f"{command} -> {reply}\n" for command, reply in answers))
        with tarfile.open(pathlib.Path(__file__).with_name(self.name + ".tar.gz"), "w:gz") as tar:
            for path in sorted(self.dir.iterdir()):
                if path.name != "marks":  # which are of this boot
                    tar.add(path, path.name)


class Shopper(threading.Thread):
    """Works on one stock record and one counter, a command at a time, until the cluster ends."""

    def __init__(self, cluster, number, commands):
        super().__init__()
        host, port = cluster.ports[number % 2]["resp"].split(":")
        self.port = socket.create_connection((host, int(port))).makefile("rwb")
        self.key, self.counter = f"k{number:02}/stock", f"k{number:02}/counter"
        self.random, self.commands = random.Random(number), commands
        self.on_hand, self.count, self.holds = 0, 0, {}
        self.repeats = {}  # by command, what a repeat of it must be answered
        self.in_doubt = None  # what the keys held before the command that got no answer
        self.start()

    def post(self, command):
        words = command.split()
        self.port.write((f"*{len(words)}\r\n" + "".join(f"${len(w)}\r\n{w}\r\n" for w in words)).encode())
        self.port.flush()

    def expect(self, answer, *commands):
        for command in commands:
            reply = self.send(command)
            assert reply == answer, (command, reply)

    def send(self, command):
        while True:
            self.post(command)
            reply = self.port.readline().decode().strip()[1:]
            if not reply or reply.startswith("UNKNOWN"):
                raise ConnectionError
            if not reply.startswith("TRYAGAIN"):
                return reply.split()[0]

    def held(self):
        return sum(self.holds.values())

    def shown(self):
        return f"[{self.on_hand} {self.held()}]", str(self.count or "nil")

    def choose(self, name):
        """Returns the next command and its answer, and takes it as applied."""
        luck, n = self.random.random(), self.random.randint(1, 4)
        hold = self.random.choice(list(self.holds)) if self.holds else None
        if luck < 0.25 or self.on_hand - self.held() < n:
            self.on_hand += 2 * n
            return f"STOCK.ADD {self.key} {2 * n} {name}", self.on_hand
        if luck < 0.35:
            self.count += 1
            return f"INCR {self.counter}", self.count
        if luck < 0.4:
            return f"STOCK.ADD {self.key} -1000000 {name}", "INSUFFICIENT"
        if luck < 0.7 or not hold:
            self.holds[name] = n
            ttl = self.random.choice([HOUR, 2 * HOUR, 80 * DAY])
            return f"STOCK.RESERVE {self.key} {name} {n} {ttl}", self.on_hand - self.held()
        if luck < 0.77:
            return f"STOCK.EXTEND {self.key} {hold} {3 * HOUR}", "OK"
        if luck < 0.92:
            self.on_hand -= self.holds.pop(hold)
            return f"STOCK.COMMIT {self.key} {hold}", "OK"
        del self.holds[hold]
        reserve = next(c for c in self.repeats if c.startswith(f"STOCK.RESERVE {self.key} {hold} "))
        self.repeats[reserve] = "RELEASED"
        return f"STOCK.RELEASE {self.key} {hold}", "OK"

    def run(self):
        for i in self.commands:
            before = self.shown()
            command, answer = self.choose(f"id{i}")
            if command.split()[0] not in ("INCR", "STOCK.EXTEND"):
                self.repeats[command] = answer
            try:
                reply = self.send(command)
            except OSError:
                self.in_doubt = before
                return
            assert reply == str(answer), (command, reply, answer)
            time.sleep(self.random.random() / 10)

    def answers(self):
        self.join()
        possible = zip(self.shown(), self.in_doubt or self.shown(), strict=True)
        stock, count = (" | ".join(sorted({*both})) for both in possible)
        # The last command comes first, since it may have yet to apply.
        return [(f"STOCK.GET {self.key}", stock), (f"GET {self.counter}", count), *reversed(self.repeats.items()),
                (f"STOCK.GET {self.key}", self.shown()[0]),
                *((f"STOCK.COMMIT {self.key} {hold}", "OK") for hold in self.holds),
                (f"STOCK.GET {self.key}", f"[{self.on_hand - self.held()} 0]")]


def stopped(name: str = "stopped", has_carts: bool = False) -> None:
    """A cluster with a window of its own, tokens and an import, whose rows and ids are in files."""
    c = Cluster(name, 9810, "--id-window 2h --tune tree-bytes=300 --tune save-period=200ms")
    c.larch("split", "k02", "k04")
    for token in "till", "revoked":
        (c.dir / f"{token}.token").write_text(c.larch("token", "create", token, "--role", "write", "--prefix", "k0"))
    c.larch("token", "revoke", "revoked")
    (c.dir / "rows.csv").write_text(ROWS)
    c.larch("import", "rows.csv")
    if has_carts:
        use_carts(c)
        use_a_store(c)
    shoppers = [Shopper(c, i, range(80)) for i in range(6)]
    answers = [a for s in shoppers for a in s.answers()]
    ttl = (80 if has_carts else 400) * DAY  # only format 8 allowed more than 90 days
    for command in ("STOCK.ADD imported/007 -2 sale", "SET plain value",
                    f"STOCK.RESERVE imported/008 long 3 {ttl}", "STOCK.RESERVE imported/008 short 1 1"):
        shoppers[0].send(command)
    time.sleep(3)
    c.end(signal.SIGTERM)
    c.archive([
        *answers,
        ("STOCK.GET imported/007", "[15 0]"), ("GET plain", "value"), ("STOCK.GET imported/008", "[18 3]"),
        ("STOCK.COMMIT imported/008 short", "EXPIRED"), ("STOCK.COMMIT imported/008 long", "OK")])


def use_carts(c: Cluster) -> None:
    """Leaves carts in each state, on the keys a/milk and z/tea, which are in different ranges."""
    till = Shopper(c, 99, ())
    for command in ("STOCK.ADD a/milk 100 first", "STOCK.ADD z/tea 100 first",
                    f"CART.RESERVE k05/open 1 {DAY} a/milk 1 z/tea 2",
                    f"CART.RESERVE k05/sold 1 {DAY} a/milk 4 z/tea 4", "CART.COMMIT k05/sold 1",
                    f"CART.RESERVE k05/part 1 {DAY} a/milk 8 z/tea 8", "CART.SELL k05/part 2 a/milk 3",
                    f"CART.RESERVE k05/left 1 {DAY} a/milk 16", "CART.RELEASE k05/left",
                    "STOCK.ADJUST k05/moved a/milk -10 z/tea 10"):
        reply = till.send(command)
        assert reply in ("OK", "100"), (command, reply)


def use_a_store(c: Cluster) -> None:
    """Leaves the store s1/, whose carts lie in one range with their keys, a cursor for it, and an import to undo."""
    (c.dir / "cursor").write_text(c.larch("feed", "start", "s1/", "s10"))
    till = Shopper(c, 98, ())
    mine = "s1/cup#hold=mine" if FORMAT < 11 else "s1/mine"  # Go's ReserveCart made such names, which format 11 refuses
    till.expect("20", "STOCK.ADD s1/cup 20 first", "STOCK.ADD s1/pot 20 first")
    till.expect("OK", f"CART.RESERVE s1/changed 1 {DAY} s1/cup 1", f"CART.RESERVE s1/changed 2 {DAY} s1/cup 2 s1/pot 1",
                f"CART.RESERVE {mine} 1 {DAY} s1/cup 4 s1/pot 4",
                f"CART.RESERVE s1/sold 1 {DAY} s1/cup 3 s1/pot 3", "CART.COMMIT s1/sold 1 s1/cup 3",
                "CART.RESERVE s1/brief 1 500 s1/pot 5")
    till.expect("INSUFFICIENT", f"CART.RESERVE s1/changed 3 {DAY} s1/cup 99")
    (c.dir / "mistake.csv").write_text("s1/lid,7\n")
    c.larch("import", "mistake.csv", *["--create"] * (FORMAT >= 11))


def under_way(name: str) -> None:
    """A cluster that is killed while its carts wait for a key whose range has no majority."""
    c = Cluster(name, 9850, "")
    c.add_node("--join", c.ports[0]["addr"])
    c.larch("split", *(f"k{i:02}" for i in range(12)))
    # The nodes n3 and n4 will be paused. The carts' range must do without them, and the far key's must not.
    while True:
        time.sleep(1)
        voters = {r["start"]: {x["node"] for x in r["replicas"]} for r in json.loads(c.larch("ranges", "--json"))}
        near = [start for start, nodes in voters.items() if start and len(nodes) == 3 and nodes >= {1, 2}]
        far = [start for start, nodes in voters.items() if start and len(nodes) == 3 and nodes >= {3, 4}]
        if near and far:
            break
    near, far = f"{near[0]}/", f"{far[0]}/"
    lines = f"{near}cup 2 {far}pot 2"
    till = Shopper(c, 0, ())
    till.expect("100", f"STOCK.ADD {near}cup 100 first", f"STOCK.ADD {far}pot 100 first")
    till.expect("OK", *(f"CART.RESERVE {near}{cart} 1 {DAY} {lines}" for cart in ("changed", "part", "sold", "left")))
    for node in c.nodes[2:]:
        node.send_signal(signal.SIGSTOP)
    time.sleep(3)
    commands = (f"CART.RESERVE {near}new 1 {DAY} {lines}", f"CART.RESERVE {near}changed 2 {DAY} {near}cup 5 {far}pot 7",
                f"CART.SELL {near}part 2 {near}cup 1 {far}pot 1", f"CART.COMMIT {near}sold 1",
                f"CART.RELEASE {near}left", f"STOCK.ADJUST {near}moved {near}cup -10 {far}pot 10")
    for command in commands:
        till.post(command)
    time.sleep(2)
    owed = sum(c.metric(node, "larch_cart_lines_owed") for node in (0, 1))
    assert owed >= len(commands), owed
    c.end(signal.SIGKILL)
    (c.dir / "finished.txt").write_text(f"STOCK.MGET {near}cup {far}pot -> [[87 8] [107 10]]")
    c.archive([(command, "OK") for command in commands])


def killed(name: str = "killed", has_carts: bool = False) -> None:
    """A cluster at the default window, killed under traffic while a node lags, a node joins and ranges split."""
    c = Cluster(name, 9830, "--tune tree-bytes=2000 --tune save-period=500ms --tune flush-period=2s")
    c.larch("split", "k04", "k08")
    if has_carts:
        use_carts(c)
    shoppers = [Shopper(c, i, itertools.count()) for i in range(12)]
    time.sleep(2.5)
    c.add_node("--join", c.ports[0]["addr"])
    time.sleep(0.5)
    c.nodes[2].send_signal(signal.SIGSTOP)
    time.sleep(1.5)
    c.larch("split", "k02", "k06")
    verbs = [c.begin("node", "drain", "n3")]
    while c.replicas_on(3) == 0:
        time.sleep(0.01)
    verbs.append(c.begin("split", *(f"k{i:02}/d{j}" for i in range(12) for j in range(8))))
    while c.replicas_on(0) < 8:
        pass
    c.nodes[1].send_signal(signal.SIGSTOP)  # so that some entries are never committed
    time.sleep(0.1)
    c.end(signal.SIGKILL)
    for verb in verbs:
        verb.kill()
    c.archive([a for s in shoppers for a in s.answers()])


if FORMAT > 8:
    makers = {"stopped": partial(stopped, has_carts=True), "killed": partial(killed, has_carts=True),
              "under-way": under_way}
    for kind in sys.argv[3:] or makers:
        makers[kind](f"{kind}-format{FORMAT}")
else:
    stopped()
    killed()
