"""What one key does according to the documents, and a search for an order that explains its history."""

import math
from dataclasses import dataclass, replace

from resp import Call

SEARCH_STEPS = 1_000_000


class GaveUp(Exception):
    """The search ran out of steps."""


@dataclass(eq=False)
class Op:
    """A call as it bears on one key. A RANGE or an MGET is a read of each key that it covers."""

    verb: str
    arguments: tuple
    answer: object
    call: Call


class Value:
    """A plain value. Its state is the string, or None."""

    initial = None

    def step(self, value, op):
        """Returns the next state and the answer."""
        if op.verb == "GET":
            return value, value
        if op.verb == "EXISTS":
            return value, int(value is not None)
        if op.verb == "DEL":
            return None, int(value is not None)
        if op.verb == "SET":
            new, *condition = op.arguments
            allowed = ([], ["NX"]) if value is None else ([], ["XX"], ["IFEQ", value])
            return (new, "OK") if condition in allowed else (value, None)
        amount = int(op.arguments[0]) if op.arguments else 1
        total = int(value or 0) + (amount if op.verb.startswith("INCR") else -amount)
        return str(total), total

    def expiries(self, value, latest):
        return ()


class Stock:
    """A stock record. Its state is (on_hand, live holds, first answers, endings), the last three as frozen sets.

    While there is no record, on_hand is None.
    Nothing is ever forgotten, because the clients send no name again after half of the id window.
    """

    initial = (None, frozenset(), frozenset(), frozenset())

    def step(self, state, op):
        on_hand, live, firsts, endings = state
        if op.verb == "EXISTS":
            return state, int(on_hand is not None)
        if op.verb == "STOCK.GET":
            return state, [on_hand or 0, held(live)]
        if op.verb == "STOCK.HOLDS":
            return state, sorted([name, quantity] for name, quantity, _ in live)
        if op.verb in ("STOCK.COMMIT", "STOCK.RELEASE"):
            return self.end_hold(state, op)
        if op.verb == "STOCK.EXTEND":
            return self.extend(state, op)
        name, command = name_in(op), (op.verb, op.arguments)
        for known, first, answer in firsts:
            if known == name and first == command and dict(endings).get(name) in UNSOLD:
                return state, dict(endings)[name]
            if known == name:
                return state, answer if first == command else "CONFLICT"
        if (name, "RELEASED") in endings:
            return state, "RELEASED"
        on_hand, live, answer = self.first_time(on_hand, live, op)
        return (on_hand, live, firsts | {(name, command, answer)}, endings), answer

    def first_time(self, on_hand, live, op):
        if op.verb == "STOCK.DEL":
            return (on_hand, live, "INSUFFICIENT") if live else (None, live, "OK")
        before = on_hand or 0
        if op.verb == "STOCK.RESERVE":
            name, quantity, ttl = op.arguments[0], int(op.arguments[1]), int(op.arguments[2])
            available = before - held(live) - quantity
            if available < 0:
                return on_hand, live, "INSUFFICIENT"
            return on_hand, live | {(name, quantity, op.call.sent + ttl / 1000)}, available
        if op.arguments[2:] and int(op.arguments[3]) != before:
            return on_hand, live, "MISMATCH"
        adding = op.verb == "STOCK.ADD"
        count = int(op.arguments[0]) + (before if adding else 0)
        if count < held(live):
            return on_hand, live, "INSUFFICIENT"
        return count, live, count if adding else "OK"

    def extend(self, state, op):
        on_hand, live, firsts, endings = state
        for hold in live:
            if hold[0] == name_in(op):
                longer = (*hold[:2], max(hold[2], op.call.sent + int(op.arguments[1]) / 1000))
                return (on_hand, live - {hold} | {longer}, firsts, endings), "OK"
        return state, dict(endings).get(name_in(op), "NOHOLD")

    def end_hold(self, state, op):
        on_hand, live, firsts, endings = state
        name, selling = name_in(op), op.verb == "STOCK.COMMIT"
        wanted = "COMMITTED" if selling else "RELEASED"
        for hold in live:
            if hold[0] == name:
                sold = hold[1] if selling else 0
                return (on_hand - sold, live - {hold}, firsts, endings | {(name, wanted)}), "OK"
        ending = dict(endings).get(name)
        if selling:
            return state, "OK" if ending == wanted else ending or "NOHOLD"
        if ending or any(first[0] == name for first in firsts):
            return state, "COMMITTED" if ending == "COMMITTED" else "OK"
        return (on_hand, live, firsts, endings | {(name, wanted)}), "OK"

    def expiries(self, state, latest):
        """The states in which one more hold has expired, of those whose ttl has passed by then."""
        on_hand, live, firsts, endings = state
        for hold in sorted(live, key=lambda hold: hold[2]):
            if hold[2] <= latest:
                yield on_hand, live - {hold}, firsts, endings | {(hold[0], "EXPIRED")}


def held(live):
    return sum(quantity for _, quantity, _ in live)


def name_in(op):
    return op.arguments[1 if op.verb in ("STOCK.ADD", "STOCK.SET") else 0]


READS = ("GET", "EXISTS", "STOCK.GET", "STOCK.HOLDS")
UNSOLD = ("RELEASED", "EXPIRED")  # The endings that a repeated RESERVE gets in place of its first answer.


class Search:
    """Wing and Gong's search. An op with a definite answer takes effect between its sending and its answer.

    A write in doubt takes effect at any later time, or never. Each keyword switches one promise off.
    """

    def __init__(self, model, ops, pipelines=True, ttls=True, refusals=True):
        self.model, self.ttls = model, ttls
        ops = sorted(ops, key=lambda op: op.call.sent)
        self.sure = [op for op in ops if op.call.definite]
        # A hold may last longer in any case, so an extension in doubt explains nothing.
        self.doubtful = [op for op in ops if not op.call.definite and op.verb not in (*READS, "STOCK.EXTEND")
                         and (op.call.in_doubt or not refusals)]
        # A RESERVE that reports an ending may have been granted first, by a copy whose answer was lost.
        granted = {op.arguments for op in self.sure if op.verb == "STOCK.RESERVE" and not op.call.code}
        self.doubtful += [replace(op, call=replace(op.call, answered=None, position=op.call.position - 0.5))
                          for op in self.sure
                          if op.verb == "STOCK.RESERVE" and op.answer in UNSOLD and op.arguments not in granted]
        self.before = self.pipeline_order() if pipelines else {}

    def pipeline_order(self):
        """For each op, the definite and the doubtful ops that preceded it on its connection, as bit sets."""
        bits = {op: (1 << i, 0) for i, op in enumerate(self.sure)}
        bits.update({op: (0, 1 << i) for i, op in enumerate(self.doubtful)})
        before, so_far = {}, {}
        for op in sorted(bits, key=lambda op: op.call.position):
            if op.call.command[0] != "RANGE":
                sure, doubtful = before[op] = so_far.get(op.call.connection, (0, 0))
                so_far[op.call.connection] = sure | bits[op][0], doubtful | bits[op][1]
        return before

    def succeeds(self):
        everything = (1 << len(self.sure)) - 1
        stack, seen = [(0, 0, self.model.initial)], {}
        for _ in range(SEARCH_STEPS):
            if not stack:
                return False
            done, spent, state = stack.pop()
            if done == everything:
                return True
            # To have been here before with more of the doubtful writes still to spend is at least as good.
            visits = seen.setdefault((done, state), [])
            if not any(earlier & ~spent == 0 for earlier in visits):
                visits.append(spent)
                stack.extend(reversed(self.moves(done, spent, state)))
        raise GaveUp

    def moves(self, done, spent, state):
        ready, latest = self.ready(done)
        moves = []
        for bit, op in ready:
            needs, overtakes = self.before.get(op, (0, 0))
            if needs & ~done:
                continue
            after, answer = self.model.step(state, op)
            if answer == op.answer:
                if op.verb in READS and not overtakes & ~spent:
                    return [(done | bit, spent, state)]  # A read that fits gains nothing by waiting.
                moves.append((done | bit, spent | overtakes, after))
        moves += [(done, spent, after) for after in self.model.expiries(state, latest if self.ttls else math.inf)]
        for i, op in enumerate(self.doubtful):
            needs, overtakes = self.before.get(op, (0, 0))
            if not spent >> i & 1 and op.call.sent <= latest and not needs & ~done:
                moves.append((done, spent | 1 << i | overtakes, self.model.step(state, op)[0]))
        return moves

    def ready(self, done):
        """The definite ops that may come next, and the time by which one of them must have."""
        ready, latest = [], math.inf
        first = (~done & (done + 1)).bit_length() - 1
        for i in range(first, len(self.sure)):
            op = self.sure[i]
            if op.call.sent > latest:
                break
            if not done >> i & 1:
                ready.append((1 << i, op))
                latest = min(latest, op.call.answered)
        return sorted(ready, key=lambda pair: pair[1].call.answered), latest
