"""Real clusters on loopback, and the things that can be done to their nodes."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request

from relay import Relays
from resp import now

ID_WINDOW = 10
NODE_FLAGS = ["--id-window", f"{ID_WINDOW}s", "--memory", "512MiB", "--cores", "2"]
# Logs are trimmed so soon that a node which has been away needs snapshots.
TUNING = ["--tune=trim-entries=100", "--tune=flush-period=1s", "--tune=follower-patience=2s"]
# Changes go to run files so soon that the recorded keys, few as they are, are read from there.
EAGER = "--tune=tree-bytes=65536"


def eventually(condition, timeout, every=0.1):
    """Returns the condition's first true value, or None if the time runs out."""
    deadline = now() + timeout
    while now() < deadline:
        if value := condition():
            return value
        time.sleep(every)
    return None


claims = []


def free_addresses(count):
    """A stopped node's ports must stay free. So they lie below any that a kernel gives to outgoing connections, and
    are claimed as larch dev claims its own, by holding the UDP port of the same number."""
    found = []
    for _ in range(10_000):
        address = "127.0.0.1", random.SystemRandom().randrange(10000, 16384)
        claim = socket.socket(type=socket.SOCK_DGRAM)
        try:
            claim.bind(address)
        except OSError:
            claim.close()
            continue
        claims.append(claim)
        with socket.socket() as sock:
            if sock.connect_ex(address):
                found.append("%s:%d" % address)
        if len(found) == count:
            return found
    raise OSError("found no free port on loopback")


class Node:
    def __init__(self, entry, index, relays=None):
        """entry is as in cluster.json."""
        self.addr, self.resp, self.http = entry["addr"], entry["resp"], entry["http"]
        self.data, self.log, self.argv = entry["data"], entry["log"], entry["argv"]
        self.pid = entry.get("pid")  # None while it is meant to be down.
        self.index, self.relays = index, relays
        self.child = None

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log)
        self.pid = self.child.pid
        if self.relays:
            self.relays.pids[self.index] = self.pid

    def running(self):
        if self.child:
            return self.child.poll() is None
        return self.pid is not None and os.path.exists(f"/proc/{self.pid}")

    def send_signal(self, number):
        if self.running():
            os.kill(self.pid, number)

    def stop(self, number=signal.SIGKILL):
        self.send_signal(number)
        if not eventually(lambda: not self.running(), 60):
            raise RuntimeError(f"{self.addr} outlived {number!r} by a minute")
        self.pid = None

    def reboot(self):
        """Has the next start find no mark of the disk, as after a reboot."""
        for at, word in enumerate(self.argv):  # larch dev names a folder too, and the last one counts.
            if word == "--marks":
                self.argv[at + 1] += f"-{self.index}"

    def copy_disk(self):
        self.stop()
        shutil.copytree(self.data, self.data + ".old")
        self.start()

    def restore_disk(self):
        self.wipe_disk()
        os.rename(self.data + ".old", self.data)

    def wipe_disk(self):
        shutil.rmtree(self.data)

    def events(self):
        with urllib.request.urlopen(f"http://{self.http}/metrics", timeout=30) as page:
            counters = re.findall(r'^larch_events_total{event="(.*)"} (\S+)$', page.read().decode(), re.M)
        return {name: int(float(count)) for name, count in counters}


class Cluster:
    def __init__(self, binary, folder):
        self.binary, self.folder = binary, folder
        self.nodes, self.children, self.relays = [], [], None
        self.marks = ["--marks", f"{folder}/marks"]
        os.makedirs(folder, exist_ok=True)

    def start_dev(self, *flags, tuning=()):
        """Nodes by `larch dev`. Returns what cluster.json says."""
        self.spawn("dev", "--dir", self.folder, *flags, *NODE_FLAGS, "--", *self.marks, *TUNING, *tuning)
        path = f"{self.folder}/cluster.json"
        if not eventually(lambda: os.path.exists(path), 60):
            raise RuntimeError("larch dev wrote no cluster.json")
        with open(path) as file:
            description = json.load(file)
        self.nodes = [Node(entry, index) for index, entry in enumerate(description["nodes"])]
        return description

    def start_nodes(self, count, relayed=False, flags=(), descriptors=None):
        """Nodes by `larch start`, which wait for `larch init`."""
        free = free_addresses(4 * count)
        listens, resps, https, fronts = (free[i::4] for i in range(4))
        if relayed:
            self.relays = Relays(list(zip(fronts, listens)))
        else:
            fronts = listens
        for i in range(count):
            data = f"{self.folder}/node{i + 1}"
            argv = [self.binary, "start", "--data", data, "--listen", listens[i], "--advertise", fronts[i],
                    "--resp", resps[i], "--http", https[i], "--join", ",".join(fronts),
                    *NODE_FLAGS, *self.marks, *TUNING, *flags]
            if descriptors:
                argv = ["prlimit", f"--nofile={descriptors}", *argv]
            entry = dict(addr=fronts[i], resp=resps[i], http=https[i], data=data, log=data + ".log", argv=argv)
            self.nodes.append(Node(entry, i, self.relays))
            self.nodes[i].start()

    @property
    def addresses(self):
        return ",".join(node.addr for node in self.nodes)

    def spawn(self, verb, *arguments):
        with open(f"{self.folder}/{verb}.out", "a") as out:
            self.children.append(subprocess.Popen([self.binary, verb, *arguments], stdout=out, stderr=out))
        return self.children[-1]

    def run(self, *arguments, stdin=""):
        return subprocess.run([self.binary, *arguments], input=stdin, capture_output=True, errors="replace",
                              timeout=180, env={**os.environ, "LARCH_ADDR": self.addresses})

    def ask(self, *arguments):
        """What a verb prints with --json, or None if it fails."""
        result = self.run(*arguments, "--json")
        return json.loads(result.stdout) if result.returncode == 0 else None

    def close(self):
        for node in self.nodes:
            node.stop()
        for child in self.children:
            child.terminate()
            try:
                child.wait(3)
            except subprocess.TimeoutExpired:
                child.kill()
                child.wait()
        if self.relays:
            self.relays.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()
