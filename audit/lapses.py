"""Holds that nothing clears away until their key is used, and names that must outlast the compactions meanwhile."""

import heapq
import signal
import time

from checks import Lapses
from cluster import EAGER, ID_WINDOW
from pressure import found, meanwhile
from resp import exchange, now
from scenarios import REBUILD, Trial, cut_off, kill_all, kill_leader, kill_while_catching_up, pause_in_turn, wipe
from workload import FOR_EVER

HOLDS = 40
STOCK = 1 << HOLDS


def promptly(trial, commands):
    """Definite answers, or None if getting them would mean sending a name that may have been forgotten."""
    try:
        return trial.insist(commands, timeout=ID_WINDOW / 2, calls=[])
    except TimeoutError:
        return None


class Watchers:
    """Each hold on a key has another power of two as its quantity, so every count says just which holds are live.

    A few keys at a time are looked at without pause. The others lie idle, and are seen only before and after a fault.
    """

    def __init__(self, trial):
        self.trial, self.busy, self.idle = trial, [], []
        trial.split([f"lapse/{lane}" for lane in ("extended/", "idle/", "read/", "~")])

    def stock(self, lane, dice, longest):
        key = f"lapse/{lane}/{next(self.trial.serials):05}/ledger"
        reserves = [("STOCK.RESERVE", key, bit, 1 << bit, dice.randint(200, longest)) for bit in range(HOLDS)]
        grants = promptly(self.trial, [("STOCK.ADD", key, STOCK, "delivery")]) and self.reserve(reserves)
        if grants:
            self.trial.record.lapses.append(Lapses(key, grants))
            (self.idle if lane == "idle" else self.busy).append(self.trial.record.lapses[-1])

    def reserve(self, commands):
        began, grants = now(), promptly(self.trial, commands)
        for call in grants or ():
            call.sent = began  # An earlier copy may be the one that took effect.
        return grants

    def keep_stocking(self, dice, stopping):
        while not stopping.wait(0.7):
            for lane, longest in (("read", 5000), ("extended", 3000), ("idle", 30_000)):
                self.stock(lane, dice, longest)
            if dice.random() < 0.2:
                with self.trial.splitting:
                    self.trial.split([lapses.key for lapses in self.busy[-2:] + self.idle[-3:-2]])

    def look(self, node, some, dice, timeout=1.5):
        commands = []
        for lapses in some:
            key = lapses.key
            ways = [("STOCK.GET", key), ("STOCK.HOLDS", key), ("RANGE", key, key + "0")]
            if "/extended/" in key:
                ways.append(("STOCK.EXTEND", key, dice.randrange(HOLDS), dice.randint(1, 3000)))
            commands.append(dice.choice(ways))
        for lapses, call in zip(some, exchange(node.resp, commands, [], timeout)):
            lapses.calls.append(call)

    def keep_looking(self, node):
        def job(dice, stopping):
            while not stopping.wait(0.03):
                self.look(node, self.busy[-14:], dice)
        return job


def glance_around(trial, watchers, fault, *arguments):
    """Idle keys' holds are first seen expired a moment before the fault."""
    watchers.look(trial.dice.choice(trial.nodes), watchers.idle[-40:], trial.dice)
    fault(trial, *arguments)
    for node in trial.nodes:
        watchers.look(node, watchers.idle[-60:], trial.dice, timeout=5)


def kill_in_turn(trial):
    for node in trial.nodes:
        node.stop()
        time.sleep(1.5)
        node.start()
        time.sleep(1.5)


def pause_all(trial):
    for number in (signal.SIGSTOP, signal.SIGCONT):
        for node in trial.nodes:
            node.send_signal(number)
        time.sleep(3)


def stories(trial):
    """A job that leaves keys alone for up to three id windows, and repeats names just before they may be forgotten."""
    def story(key, dice):
        """Yields (when, until when the answers are certain, [(command, answer)]), and is told when they were sent."""
        late, life = dice.uniform(0.6, 0.95) * ID_WINDOW, dice.uniform(0.1, 3) * ID_WINDOW
        ttl = int(1000 * life)
        add, refused = (("STOCK.ADD", key, 9, "a"), 9), (("STOCK.ADD", key, -99, "r"), "INSUFFICIENT")
        sold, lapsed = (("STOCK.RESERVE", key, "sold", 1, FOR_EVER), 8), (("STOCK.RESERVE", key, "lapsed", 2, ttl), 6)
        longer, sale = (("STOCK.RESERVE", key, "longer", 4, 6000), 2), (("STOCK.COMMIT", key, "sold"), "OK")
        began = yield 0, now() + ID_WINDOW / 2, [add]
        held = yield 0, began + ID_WINDOW / 2, [refused, sold, lapsed, longer, (("STOCK.EXTEND", key, "longer", ttl), "OK")]
        if dice.random() < 0.5:
            yield began + late, began + ID_WINDOW, [add, refused]
        repeats = [(lapsed[0], "EXPIRED"), sold]
        if life + late > 6 + 2:  # or the longer hold may still be live
            repeats.append((longer[0], "EXPIRED"))
        yield held + life + late, held + life + ID_WINDOW, repeats
        ended = yield 0, now() + ID_WINDOW / 2, [sale, (("STOCK.RELEASE", key, "early"), "OK")]
        yield ended + late, ended + ID_WINDOW, [sold, sale, (("STOCK.RESERVE", key, "early", 1, 1), "RELEASED")]

    def job(dice, stopping):
        due = []
        while not stopping.wait(0.05):
            new = story(f"story/{dice.randrange(4)}/{next(trial.serials):05}/ledger", dice)
            advance(due, new, None)
            while due and due[0][0] <= now():
                *_, until, script, teller = heapq.heappop(due)
                sent = now()
                calls = exchange(dice.choice(trial.nodes).resp, [command for command, _ in script], [], timeout=2)
                if calls and all(call.definite and call.answered < until for call in calls):
                    trial.record.foretold += [("remembered", call, answer) for call, (_, answer) in zip(calls, script)]
                    advance(due, teller, sent)

    def advance(due, teller, sent):
        try:
            when, until, script = teller.send(sent)
            heapq.heappush(due, (when, next(trial.serials), until, script, teller))
        except StopIteration:
            pass

    return job


def first_uses(trial, count):
    """Each key has many holds of many deadlines, all long past, when some command is the first to touch it."""
    stock = count + 1
    uses = [
        (("STOCK.GET",), [stock, 1]), (("STOCK.ADD", -count, "x"), 1), (("STOCK.SET", 1, "x"), "OK"),
        (("STOCK.RESERVE", "x", count, FOR_EVER), 0), (("STOCK.DEL", "x"), "INSUFFICIENT"),
        (("STOCK.HOLDS", "AFTER", "kept"), []), (("RANGE", "first0", "LIMIT", 1), None),
    ]
    keys = [f"first/{next(trial.serials):05}/ledger" for _ in uses]
    trial.split([keys[0], keys[3]])
    for key in keys:
        trial.insist([("STOCK.ADD", key, stock, "delivery"), ("STOCK.RESERVE", key, "kept", 1, FOR_EVER)], calls=[])
    holds = [("STOCK.RESERVE", key, f"lapsing{i}", 1, trial.dice.randint(8000, 12_000)) for key in keys for i in range(count)]
    trial.dice.shuffle(holds)
    for i in range(0, len(holds), 2000):
        trial.insist(holds[i:i + 2000], calls=[])
    time.sleep(12 + 2.1)
    for key, ((verb, *rest), answer) in zip(keys, uses):
        call, = trial.insist([(verb, key, *rest)], calls=[])
        trial.note(f"a first use after {count} holds took {call.answered - call.sent:.2f} s: {verb}")
        trial.record.foretold.append(("first-use", call, [[key, [stock, 1]]] if verb == "RANGE" else answer))


def lapses(cluster, verdicts, seed):
    found(cluster, relayed=True, flags=[EAGER])
    with Trial(cluster, verdicts, seed) as trial:
        watchers = Watchers(trial)
        trial.split([f"story/{lane}" for lane in range(4)])
        with meanwhile(trial, watchers.keep_stocking, *map(watchers.keep_looking, trial.nodes), stories(trial)):
            began = now()
            for count in (3, 10_000):
                first_uses(trial, count)
            watchers.look(trial.nodes[0], watchers.idle[:], trial.dice)
            trial.record.calm = began, now()
            for fault in ((kill_all,), (kill_in_turn,), (cut_off, "wholly", 6), (pause_in_turn,), (kill_all, "reboot"),
                          (cut_off, "deaf", 6), (pause_all,), (kill_while_catching_up,), (kill_leader,), (kill_all,)):
                trial.inflict(glance_around, watchers, *fault)
            trial.inflict(glance_around, watchers, wipe, allowed=REBUILD)
            trial.inflict(glance_around, watchers, kill_in_turn)
