"""Clients that fight over a few keys at a time, and keep moving on to fresh ones."""

import itertools
import random
import threading
import time

from cluster import ID_WINDOW
from resp import Connection, now

# A key is audit/LANE/NUMBER/KIND. Ledgers and counters are only added to, so that their sums can be checked.
KINDS = ("ledger", "stock", "counter", "value")
LANES = 12
CLIENTS = 30
WRITES_PER_KEY = 60
DOUBTS_PER_KEY = 6  # Each write in doubt doubles the orders that the search may have to try.
RETRY_FOR = ID_WINDOW / 2
PATIENCE = 1.5
FOR_EVER = 3_600_000
READS = ("GET", "EXISTS", "MGET", "RANGE", "STOCK.GET", "STOCK.HOLDS")


def key_name(lane, number):
    return f"audit/{lane:02}/{max(number, 0):05}/{KINDS[lane % len(KINDS)]}"


def kind_of(key):
    return key.rsplit("/", 1)[-1]


def is_stock(key):
    return kind_of(key) in ("ledger", "stock")


def read_of(key):
    return ("STOCK.GET" if is_stock(key) else "GET", key)


def conflicting(verb, key, *arguments):
    """Another command under the same name."""
    if verb == "STOCK.DEL":
        return ("STOCK.ADD", key, 1, *arguments)
    first, second, *rest = arguments
    return (verb, key, first, second + 1, *rest) if verb == "STOCK.RESERVE" else (verb, key, first + 100, second, *rest)


class Key:
    """What the clients share about a key while they write to it."""

    def __init__(self, lane, number):
        self.lane, self.number, self.name = lane, number, key_name(lane, number)
        self.born = now()
        self.writes, self.named, self.holds = [], [], []
        self.value = 0  # A guess, for conditional writes.

    def worn_out(self):
        return (now() - self.born > RETRY_FOR / 2 or len(self.writes) >= WRITES_PER_KEY
                or sum(call.in_doubt for call in self.writes) >= DOUBTS_PER_KEY)


class Workload:
    def __init__(self, nodes, calls, seed):
        self.nodes, self.calls = nodes, calls
        self.keys = [Key(lane, 0) for lane in range(LANES)]
        self.serials = itertools.count(1000)
        self.lock = threading.Lock()
        self.stopping = threading.Event()
        self.clients = [Client(self, number, random.Random(f"{seed}/{number}")) for number in range(CLIENTS)]
        for client in self.clients:
            client.start()

    def key(self, lane):
        with self.lock:
            if self.keys[lane].worn_out():
                self.keys[lane] = Key(lane, self.keys[lane].number + 1)
            return self.keys[lane]

    def stop(self):
        self.stopping.set()
        for client in self.clients:
            client.join()


class Client(threading.Thread):
    """Stays with one node however ill it is, but retries through the others."""

    def __init__(self, workload, number, dice):
        super().__init__(daemon=True)
        self.workload, self.dice = workload, dice
        self.home = workload.nodes[number % len(workload.nodes)]
        self.connections = {}

    def run(self):
        while not self.workload.stopping.wait(self.dice.uniform(0, 0.08)):
            key = self.workload.key(self.dice.randrange(LANES))
            commands = [self.command(key) for _ in range(self.dice.choice((1, 1, 2, 4)))]
            if self.dice.random() < 0.3:
                commands.insert(self.dice.randrange(len(commands) + 1), self.wide_read())
            calls = self.send(self.home, key, commands)
            for _ in range(2):
                again = [c.command for c in calls if not c.definite and c.command[0].startswith("STOCK.")]
                if again:
                    calls = self.send(self.dice.choice(self.workload.nodes), key, again)

    def send(self, node, key, commands):
        try:
            if node not in self.connections or self.connections[node].broken:
                self.connections[node] = Connection(node.resp, self.workload.calls)
        except OSError:
            time.sleep(0.1)
            return []
        if now() - key.born > RETRY_FOR:
            return []
        calls = self.connections[node].send(commands)
        key.writes.extend(call for call in calls if call.command[0] not in READS)
        if not self.connections[node].wait(PATIENCE):
            connection = self.connections.pop(node)
            connection.abandon()
            if self.dice.random() < 0.3:
                connection.close()
        return calls

    def wide_read(self):
        key, other = self.dice.sample(self.workload.keys, 2)
        plain = [k.name for k in self.workload.keys if not is_stock(k.name)]
        span = key_name(key.lane, key.number - 3), key_name(key.lane, key.number + 2)
        return self.dice.choice((
            ("RANGE", *span),
            ("RANGE", *span, "LIMIT", self.dice.randint(1, 4)),
            ("MGET", *self.dice.sample(plain, 2)),
            read_of(other.name),
            read_of(key_name(key.lane, self.dice.randint(0, key.number))),
        ))

    def command(self, key):
        if self.dice.random() < 0.3:
            return read_of(key.name)
        serial = next(self.workload.serials)
        if is_stock(key.name):
            return self.stock_command(key, serial)
        if kind_of(key.name) == "counter":
            amount = self.dice.randint(2, 10**6)
            verb, *rest = self.dice.choice((("INCRBY", amount), ("DECRBY", amount), ("INCR",), ("DECR",)))
            return (verb, key.name, *rest)
        guess, key.value = key.value, serial
        verb, *rest = self.dice.choice((
            ("SET", serial), ("SET", serial), ("SET", serial, "NX"), ("SET", serial, "XX"),
            ("SET", serial, "IFEQ", guess), ("DEL",), ("EXISTS",), ("INCRBY", serial * 10**6),
        ))
        return (verb, key.name, *rest)

    def stock_command(self, key, serial):
        dice, roll = self.dice, self.dice.random()
        if key.holds and dice.random() < 0.1:
            return ("STOCK.EXTEND", key.name, dice.choice(key.holds[-3:]), dice.randint(1, 2000))
        if roll < 0.15 and key.named:
            return dice.choice(key.named)
        if roll < 0.18 and key.named:
            return conflicting(*dice.choice(key.named))
        if roll < 0.48 and key.holds:
            verb = dice.choice(("STOCK.COMMIT", "STOCK.COMMIT", "STOCK.RELEASE"))
            return (verb, key.name, dice.choice(key.holds[-4:]))
        if roll < 0.53:
            return (dice.choice(("STOCK.HOLDS", "STOCK.HOLDS", "EXISTS")), key.name)
        if kind_of(key.name) == "stock" and dice.random() < 0.12:
            command = ("STOCK.DEL", key.name, f"d{serial}")
        elif roll < 0.76:
            ttl = dice.randint(50, 800) if dice.random() < 0.3 else FOR_EVER
            command = ("STOCK.RESERVE", key.name, f"h{serial}", dice.randint(1, 12), ttl)
            key.holds.append(f"h{serial}")
        elif roll < 0.84 and kind_of(key.name) == "stock":
            condition = dice.choice(((), ("IFEQ", key.value)))
            key.value = dice.randint(0, 40)
            command = ("STOCK.SET", key.name, key.value, f"s{serial}", *condition)
        else:
            command = ("STOCK.ADD", key.name, dice.choice((-1, 1, 1)) * dice.randint(1, 20), f"a{serial}")
        key.named.append(command)
        return command
