"""Deep pipelines on one key, in which reads and writes take turns."""

import itertools
import threading

from resp import Connection
from workload import PATIENCE, is_stock, read_of

DEPTHS = (3, 5, 16, 16, 64, 300)


class Chains(threading.Thread):
    """Each connection has a key to itself and only adds ones to it, so its record can be judged without a search."""

    def __init__(self, node, chains, dice, stopping):
        super().__init__(daemon=True)
        self.node, self.chains, self.dice, self.stopping = node, chains, dice, stopping
        self.serials = itertools.count()

    def run(self):
        while not self.stopping.wait(0.1):
            key = f"chain/{self.node.index}/{next(self.serials):06}/{self.dice.choice(('ledger', 'counter'))}"
            calls = []
            try:
                connection = Connection(self.node.resp, calls)
            except OSError:
                continue
            self.chains.append(calls)
            for _ in range(20):
                connection.send([self.command(key) for _ in range(self.dice.choice(DEPTHS))])
                if not connection.wait(10 * PATIENCE) or self.stopping.wait(self.dice.uniform(0, 0.3)):
                    break
            connection.close()

    def command(self, key):
        if self.dice.random() < 0.5:
            return read_of(key)
        return ("STOCK.ADD", key, 1, next(self.serials)) if is_stock(key) else ("INCR", key)
