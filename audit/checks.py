"""Judges a record against each promise."""

import bisect
import collections
import math
from dataclasses import dataclass, field

from cluster import ID_WINDOW
from model import READS, UNSOLD, GaveUp, Op, Search, Stock, Value, name_in
from resp import Status
from workload import is_stock, kind_of

# Each check's name, and the fewest cases that a whole run must have given it.
CHECKS = {
    "linearizable": 30_000,     # definite answers
    "durable": 1_000,           # written keys that were read back after the last fault
    "first-answer": 1_000,      # repeats
    "conserved": 300,           # keys whose sum was checked
    "one-ending": 1_000,        # holds whose ending was reported
    "never-early": 200,         # holds that outlived their ttl, or were looked at during it
    "extended": 1_000,          # acknowledged extensions
    "deleted": 100,             # acknowledged deletes of stock
    "expires-in-2s": 30,        # holds on a healthy cluster
    "pipeline-order": 5_000,    # commands sent behind an unanswered one on the same key
    "chains": 10_000,           # answers in deep pipelines on one key
    "tryagain": 200,            # writes refused with TRYAGAIN
    "held-up": 20,              # writes that lay in a paused node for longer than the id window
    "late-repeats": 150,        # repeats sent to a paused node as the window closed; other checks judge them
    "set-back": 100,            # repeats answered after the cluster's time had jumped; likewise
    "imports": 4_400,           # imported rows that were sold from; all the others are compared too
    "import-resumed": 10,       # imports that were cut short with some rows in and some not
    "import-reads": 20_000,     # reads of rows before, while and after they were imported
    "crowd-client": 300_000,    # answers to a crowd of readers, through the Go client
    "crowd-grpc": 30_000,       # likewise through gRPC
    "crowd-redis": 100_000,     # and through the Redis ports
    "shelves": 2_000_000,       # answers about a million rows, each of which the caller knew beforehand
    "shelves-listed": 900_000,  # those rows in scans
    "shelves-refused": 10_000,  # writes to them that were refused and not sent again; the two above judge them
    "many-holds": 100_000,      # answers about holds, on keys that have thousands
    "stays-expired": 10_000,    # counts, lists, scans and extensions that show just which of a key's holds are live
    "first-use": 14,            # commands that were the first to touch a key after its holds were due
    "remembered": 2_000,        # answers about keys that lay idle, with repeats just before names may be forgotten
    "damaged-files": 20_000,    # answers, each known beforehand, while run files were harmed
    "damage-named": 4,          # nodes that set their data aside, and had to say for which file
    "older-file": 40,           # answers after an older run file was copied over the leader's
    "files-harmed": 100,        # not a promise, but the run must have had them
    "upheavals": 10_000,        # answers, each known beforehand, while faults struck nodes that had not yet recovered
    "false-starts": 24,         # starts that were cut short, and had not failed by themselves
    "cut-rebuilds": 4,          # kills of a node that was receiving snapshots: not a promise, but the run must have had them
    "large-values": 5_000,      # definite answers about values of up to 1 MiB, while followers lag
    "memory": 15,               # nodes' peaks of memory meanwhile
    "range": 1_000,             # scans
    "tiling": 15,               # lists of ranges
    "splits": 100,              # acknowledged splits
    "hot-splits": 3,            # splits that nobody asked for, under the crowd; other checks judge them
    "size-splits": 3,           # likewise, under large values
    "checksums": 15,            # runs of larch verify
    "catch-up": 15,             # recoveries
    "majority-serves": 4,       # long faults of a minority
    "old-disk-waits": 30,       # commands that had to be refused
    "replies": 30_000,          # replies whose shape and code were checked
    "contract": 150,            # scripted commands
    "command-line": 30,         # facts about verbs and their JSON
    "access": 10,               # facts about tokens
    "identity": 10,             # facts about strangers, copies of folders and the cluster's id window
    "no-crash": 10,             # nodes
    "snapshots": 20,            # snapshots installed: not a promise, but the run must have had them
    "compactions": 1_000,       # compactions into run files; likewise
    "rows-compacted": 3,        # those of them among the million rows
    "holds-compacted": 100,     # and among the holds that do not fit in memory
    "ran": 17,                  # scenarios that came to their end, under load where they should be
}
PROBE = "\0probe"  # Ends the keys that are written only to see that a range works.
REFUSALS = {
    "STOCK.ADD": ("INSUFFICIENT", "CONFLICT"),
    "STOCK.SET": ("INSUFFICIENT", "MISMATCH", "CONFLICT"),
    "STOCK.RESERVE": ("INSUFFICIENT", "RELEASED", "EXPIRED", "CONFLICT"),
    "STOCK.DEL": ("INSUFFICIENT", "CONFLICT"),
    "STOCK.EXTEND": ("EXPIRED", "RELEASED", "COMMITTED", "NOHOLD"),
    "STOCK.COMMIT": ("EXPIRED", "RELEASED", "NOHOLD"),
    "STOCK.RELEASE": ("COMMITTED",),
}


@dataclass
class Lapses:
    """A key whose hold number n has the quantity 2**n, and is never sold or released."""

    key: str
    grants: list                                    # the RESERVEs, in that order
    calls: list = field(default_factory=list)       # reads and EXTENDs, all sent after those were answered


@dataclass
class Record:
    calls: list = field(default_factory=list)
    faults_ended: float = math.inf
    recoveries: list = field(default_factory=list)  # (fault, seconds taken, seconds allowed)
    listings: list = field(default_factory=list)    # (output of larch ranges, the splits acknowledged before it)
    verifications: list = field(default_factory=list)  # (exit status, output) of larch verify
    outages: list = field(default_factory=list)     # (fault, from, until) of a minority
    forbidden: list = field(default_factory=list)   # calls that no node present could rightly answer
    held_up: list = field(default_factory=list)     # calls sent to a node that stayed paused beyond the id window
    expiries: list = field(default_factory=list)    # (a key's only RESERVE, a later STOCK.GET, its EXTENDs), all in health
    chains: list = field(default_factory=list)      # the calls of each connection that had a key to itself
    imports: list = field(default_factory=list)     # (a file's counts, units sold by key, the rows exported at the end)
    watches: list = field(default_factory=list)     # (a row's counts in turn, its reads in turn, when each count was in)
    crowd: object = ()                              # the lines that crowd/ wrote
    shelves: object = ()                            # the lines that shelves/ wrote
    carts: list = field(default_factory=list)       # for each key with many holds, its calls in turn, all definite
    large: list = field(default_factory=list)       # calls with digests for values
    memory: list = field(default_factory=list)      # (node, its peak, its --memory)
    lapses: list = field(default_factory=list)      # of Lapses
    calm: tuple = (0, 0)                            # from when and until when those had a healthy cluster
    foretold: list = field(default_factory=list)    # (check, a call, the only answer that it may get)


class Verdicts:
    def __init__(self):
        self.cases = collections.Counter()
        self.violations = collections.defaultdict(list)
        self.slowest_recovery = 0

    def expect(self, check, holds, *evidence):
        self.cases[check] += 1
        if not holds:
            self.fail(check, *evidence)

    def fail(self, check, *evidence):
        self.violations[check].append(" ".join(map(str, evidence)))

    def add(self, scenario, other):
        self.cases.update(other.cases)
        for check, violations in other.violations.items():
            self.violations[check] += [f"{scenario}: {violation}" for violation in violations]

    def outcome(self, check):
        if self.violations.get(check):
            return "VIOLATED"
        return "kept" if self.cases[check] >= CHECKS[check] else "TOO FEW"


def judge(record, verdicts):
    calls = [call for call in record.calls if check_reply(call, verdicts)]
    for key, ops in histories(calls, verdicts).items():
        check_order(key, ops, record.faults_ended, verdicts)
        check_sum(key, ops, record.faults_ended, verdicts)
        if is_stock(key):
            check_names(key, ops, verdicts)
    for chain in record.chains:
        check_chain([call for call in chain if check_reply(call, verdicts)], verdicts)
    for counts, sold, exported in record.imports:
        check_import(counts, sold, exported, verdicts)
    for counts, reads, deadlines in record.watches:
        check_watch(counts, reads, deadlines, verdicts)
    for calls in record.carts:
        check_carts(calls, verdicts)
    for lapses in record.lapses:
        check_lapses(lapses, record.calm, verdicts)
    for check, call, answer in record.foretold:
        verdicts.expect(check, call.answer == answer, call, f"and not {answer!r:.200}")
    check_crowd(record.crowd, verdicts)
    check_shelves(record.shelves, verdicts)
    check_large(record, verdicts)
    check_expiries(record, verdicts)
    check_cluster(record, verdicts)


def check_reply(call, verdicts):
    verb, code = call.command[0], call.code
    if call.answered is None:
        return True
    if code == "STALE":
        verdicts.expect("replies", call.answered - call.sent >= ID_WINDOW, "STALE within the id window:", call)
        return True
    good = code in ("TRYAGAIN", "UNKNOWN", *REFUSALS.get(verb, ())) if code else well_formed(call)
    verdicts.expect("replies", good, call)
    return good


def well_formed(call):
    verb, reply = call.command[0], call.reply
    if verb in ("SET", "STOCK.SET", "STOCK.DEL", "STOCK.EXTEND", "STOCK.COMMIT", "STOCK.RELEASE"):
        return type(reply) is Status and reply == "OK" or verb == "SET" and reply is None
    if verb == "GET":
        return reply is None or type(reply) is str
    if verb == "STOCK.GET":
        return types(reply) == [int, int] and 0 <= reply[1] <= reply[0]
    if verb == "MGET":
        return type(reply) is list and len(reply) == len(call.command) - 1
    if verb == "STOCK.HOLDS":
        return type(reply) is list and all(types(hold) == [str, int, int] and hold[2] >= 0 for hold in reply)
    if verb == "RANGE":
        return type(reply) is list and all(types(pair) in ([str, str], [str, list]) for pair in reply)
    return type(reply) is int


def types(reply):
    return [type(item) for item in reply] if type(reply) is list else None


def histories(calls, verdicts):
    """Sorts the calls out by key."""
    by_key = collections.defaultdict(list)
    for call in calls:
        verb, key, *arguments = call.command
        if verb == "MGET" and call.definite:
            for key, value in zip(call.command[1:], call.reply):
                by_key[key].append(Op("GET", (), value, call))
        elif verb == "STOCK.HOLDS" and call.definite:
            by_key[key].append(Op(verb, (), [hold[:2] for hold in call.reply], call))
        elif verb not in ("MGET", "RANGE"):
            by_key[key].append(Op(verb, tuple(arguments), call.answer, call))
    keys = sorted(by_key)
    for call in calls:
        if call.command[0] == "RANGE" and call.definite:
            for key, op in scanned(call, keys, verdicts):
                by_key[key].append(op)
    return by_key


def scanned(call, keys, verdicts):
    """Checks a scan's form, and yields a read of every key that it passed, whether it listed it or not."""
    _, start, end, *limit = call.command
    limit = int(limit[1]) if limit else math.inf
    listed, values = [key for key, _ in call.reply], dict(call.reply)
    orderly = listed == sorted(values) and len(listed) <= limit and all(start <= key < end for key in listed)
    if len(listed) == limit:
        end = listed[-1] + "\0"
    passed = keys[bisect.bisect_left(keys, start):bisect.bisect_left(keys, end)]
    invented = {key for key in values if not key.endswith(PROBE)}.difference(passed)
    verdicts.expect("range", orderly and not invented, call)
    for key in passed:
        verb, missing = ("STOCK.GET", [0, 0]) if is_stock(key) else ("GET", None)
        yield key, Op(verb, (), values.get(key, missing), call)
        if is_stock(key) and values.get(key, missing) == missing:  # An empty record is listed, and a deleted one is not.
            yield key, Op("EXISTS", (), int(key in values), call)


def check_order(key, ops, faults_ended, verdicts):
    """One search holds the key to several promises. If it fails, the one whose removal helps gets the blame."""
    count_cases(ops, faults_ended, verdicts.cases)
    model = Stock() if is_stock(key) else Value()
    try:
        if Search(model, ops).succeeds():
            return
    except GaveUp:
        verdicts.fail("linearizable", key, "is undecided: the search gave up")
        return
    suspects = {
        "pipeline-order": Search(model, ops, pipelines=False),
        "extended": Search(model, [op for op in ops if op.verb != "STOCK.EXTEND"]),
        "deleted": Search(model, [op for op in ops if op.verb != "STOCK.DEL"]),
        "never-early": Search(model, ops, ttls=False),
        "tryagain": Search(model, ops, refusals=False),
        "range": Search(model, [op for op in ops if op.call.command[0] != "RANGE"]),
        "durable": Search(model, [op for op in ops if op.call.sent < faults_ended]),
    }
    for check, search in suspects.items():
        try:
            if search.succeeds():
                verdicts.fail(check, "no order explains", key)
                return
        except GaveUp:
            pass
    verdicts.fail("linearizable", "no order explains", key)


def count_cases(ops, faults_ended, cases):
    previous = {}
    for op in ops:
        call = op.call
        if call.command[0] != "RANGE":
            cases["linearizable"] += call.definite
            cases["tryagain"] += call.code == "TRYAGAIN" and op.verb not in READS
            cases["pipeline-order"] += call.definite and previous.get(call.connection, 0) > call.sent
            cases["extended"] += op.verb == "STOCK.EXTEND" and op.answer == "OK"
            cases["deleted"] += op.verb == "STOCK.DEL" and op.answer == "OK"
            previous[call.connection] = call.answered or math.inf
    cases["never-early"] += len({name_in(op) for op in ops if op.answer == "EXPIRED"})
    written = any(op.verb not in READS and not op.call.code and op.call.answered < faults_ended for op in ops)
    cases["durable"] += written and last_read(ops, faults_ended) is not None


def last_read(ops, faults_ended):
    reads = [op for op in ops if op.verb in ("GET", "STOCK.GET") and op.call.definite and op.call.sent > faults_ended]
    return max(reads, key=lambda op: op.call.sent, default=None)


def check_sum(key, ops, faults_ended, verdicts):
    """The last count is the sum of what was acknowledged, and of some of what is in doubt. It needs no search."""
    read = last_read(ops, faults_ended)
    if kind_of(key) not in ("ledger", "counter") or not read:
        return
    totals = {0}
    for amounts in possible_changes(ops):
        totals = {total + amount for total in totals for amount in amounts}
    count = read.answer[0] if is_stock(key) else int(read.answer or 0)
    verdicts.expect("conserved", count in totals, key, "ended at", count, "and not one of", sorted(totals)[:8])


def possible_changes(ops):
    """Yields, for each command however often it was sent, the amounts by which it may have changed the count."""
    copies = collections.defaultdict(list)
    for op in ops:
        if op.verb in ("INCR", "DECR", "INCRBY", "DECRBY"):
            copies["INCR", op].append(op)
        elif op.verb in ("STOCK.ADD", "STOCK.RESERVE", "STOCK.COMMIT"):
            copies[op.verb, name_in(op)].append(op)
    for (verb, name), sent in copies.items():
        applied, certain = perhaps_applied(sent)
        if verb == "INCR":
            amounts = {Value().step(None, op)[1] for op in applied}
        elif verb == "STOCK.ADD":
            amounts = {int(op.arguments[0]) for op in applied}
        elif verb == "STOCK.COMMIT" and applied:
            amounts = {-int(op.arguments[1]) for op in perhaps_applied(copies.get(("STOCK.RESERVE", name), []))[0]}
        else:
            continue
        yield amounts if certain else amounts | {0}


def perhaps_applied(copies):
    acknowledged = [op for op in copies if not op.call.code]
    return acknowledged or [op for op in copies if op.call.in_doubt], bool(acknowledged)


def check_names(key, ops, verdicts):
    firsts, endings = {}, collections.defaultdict(set)
    for op in ops:
        if not op.call.definite or op.verb in READS:
            continue
        if op.verb == "STOCK.COMMIT" and op.answer != "NOHOLD":
            endings[name_in(op)].add("COMMITTED" if op.answer == "OK" else op.answer)
        elif op.verb == "STOCK.RELEASE":
            endings[name_in(op)].add("GIVEN UP" if op.answer == "OK" else op.answer)
        elif op.verb == "STOCK.EXTEND":
            if op.answer not in ("OK", "NOHOLD"):
                endings[name_in(op)].add(op.answer)
        elif op.verb == "STOCK.RESERVE" and op.answer in UNSOLD:
            endings[name_in(op)].add(op.answer)
        elif op.verb != "STOCK.COMMIT" and op.answer != "CONFLICT":
            first = firsts.setdefault(name_in(op), op)
            if first is not op:
                same = first.answer == op.answer and (first.arguments == op.arguments or op.answer == "RELEASED")
                verdicts.expect("first-answer", same, first.call, "but", op.call)
    for hold, told in endings.items():
        single = told == {"COMMITTED"} or "COMMITTED" not in told and len(told - {"GIVEN UP"}) <= 1
        verdicts.expect("one-ending", single, key, hold, "ended as", sorted(told))


def check_chain(calls, verdicts):
    """Each answer counts every addition acknowledged before it, perhaps some in doubt, and none sent after it."""
    least = most = 0
    for call in calls:
        adding = call.command[0] not in READS
        if call.definite:
            count = call.reply[0] if call.command[0] == "STOCK.GET" else int(call.reply or 0)
            verdicts.expect("chains", least <= count - adding <= most, call, "after a count of", least, "to", most)
            least = most = count
        elif adding and call.in_doubt:
            most += 1


def check_import(counts, sold, exported, verdicts):
    if [key for key, _ in exported] != list(counts):
        verdicts.fail("imports", "the export's", len(exported), "keys are not the file's", len(counts))
        return
    verdicts.cases["imports"] += len(sold)
    for key, count in exported:
        if count != counts[key] - sold.get(key, 0):
            verdicts.fail("imports", key, "has", count, "of", counts[key], "after sales of", sold.get(key, 0))


def check_watch(counts, reads, deadlines, verdicts):
    """A row goes through its counts in turn, and has each by the time that its import has succeeded."""
    reached = 0
    for read in reads:
        reached = max(reached, sum(deadline < read.sent for deadline in deadlines))
        allowed = [[count, 0] for count in counts[reached:]]
        verdicts.expect("import-reads", read.reply in allowed, read, "and not one of", allowed)
        if read.reply in allowed:
            reached += allowed.index(read.reply)


def check_crowd(lines, verdicts):
    for line in lines:
        api, _, least, count, most = line.split()
        verdicts.expect(f"crowd-{api}", int(least) <= int(count) <= int(most), line)


def check_shelves(lines, verdicts):
    for line in lines:
        check, cases, *difference = line.split()
        verdicts.cases[check] += int(cases)
        if difference:
            verdicts.fail(check, *difference)


def check_carts(calls, verdicts):
    """One caller has the key, so only expiries are open to doubt."""
    on_hand, live, expired = calls[0].reply, {}, set()  # live: name -> (quantity, when it may expire)

    def lasting(call):
        return {name for name, (_, due) in live.items() if due > call.answered}

    def total(names):
        return sum(live[name][0] for name in names)

    for call in calls[1:]:
        verb, _, name, *rest = *call.command, None
        if call.code and (call.code != "EXPIRED" or verb not in ("STOCK.RESERVE", "STOCK.COMMIT", "STOCK.EXTEND")):
            good = False
        elif verb == "STOCK.RESERVE" and call.code:  # An earlier copy was granted, and must have had its whole ttl.
            good = call.sent + int(rest[1]) / 1000 <= call.answered
            expired.add(name)
        elif verb == "STOCK.RESERVE":
            live[name], good = (int(rest[0]), call.sent + int(rest[1]) / 1000), 0 <= call.reply < on_hand
        elif verb == "STOCK.HOLDS":
            listed = {hold: quantity for hold, quantity, _ in call.reply}
            good = (list(listed) == sorted(hold[0] for hold in call.reply) and lasting(call) <= listed.keys()
                    and all(hold in live and live[hold][0] == quantity for hold, quantity in listed.items()))
            for gone in live.keys() - listed.keys():
                expired.add(gone)
                del live[gone]
        elif verb == "STOCK.GET":
            good = call.reply[0] == on_hand and total(lasting(call)) <= call.reply[1] <= total(live)
        elif call.code:
            good = name in expired or name in live and live.pop(name)[1] <= call.answered
            expired.add(name)
        elif verb == "STOCK.EXTEND":
            good = name in live
            if good:
                live[name] = live[name][0], max(live[name][1], call.sent + int(rest[0]) / 1000)
        else:
            good = verb == "STOCK.RELEASE" or name in live
            quantity, _ = live.pop(name, (0, 0))
            on_hand -= quantity * (verb == "STOCK.COMMIT")
        verdicts.expect("many-holds", good, call)


def check_lapses(lapses, calm, verdicts):
    """No hold is seen gone before it is due, live after it was seen gone, or in calm 2 s after it was due."""
    grants = [[call] for call in lapses.grants]
    for call in lapses.calls:
        if call.command[0] == "STOCK.EXTEND" and (call.in_doubt or not call.code):
            grants[int(call.command[2])].append(call)
    earliest = [max(c.sent + int(c.command[-1]) / 1000 for c in calls if c.code == "EXPIRED" or not c.code)
                for calls in grants]
    latest = [max(math.inf if c.in_doubt else c.answered + int(c.command[-1]) / 1000 for c in calls)
              for calls in grants]
    sights = [(call, *seen_in(call, len(grants))) for call in lapses.calls if check_reply(call, verdicts) and call.definite]
    # A repeat of a granted RESERVE says if its hold has expired.
    sights += [(call, 0, 1 << n) for n, call in enumerate(lapses.grants) if call.code == "EXPIRED"]
    first_gone = [min((call.answered for call, _, gone in sights if gone >> n & 1), default=math.inf)
                  for n in range(len(grants))]
    for n, moment in enumerate(first_gone):
        if moment < math.inf:
            verdicts.expect("never-early", moment >= earliest[n], *grants[n], f"but it was gone by {moment:.4f}")
    for call, live, _ in sights:
        holds = [n for n in range(len(grants)) if live >> n & 1]
        back = [(n, first_gone[n]) for n in holds if first_gone[n] < call.sent]
        verdicts.expect("stays-expired", not back and 0 <= live < 1 << len(grants), call, "shows holds gone since", back)
        if calm[0] < call.sent and call.answered < calm[1]:
            late = [(n, latest[n]) for n in holds if call.sent > latest[n] + 2]
            verdicts.expect("expires-in-2s", not late, call, "shows holds due since", late)


def seen_in(call, count):
    """The holds that an answer shows to be live, and those that it shows to be gone, as bit sets."""
    verb, reply = call.command[0], call.reply
    if verb == "STOCK.EXTEND":
        hold = 1 << int(call.command[2])
        return (0, hold) if call.code else (hold, 0)
    if verb == "STOCK.HOLDS":
        live = sum(quantity for _, quantity, _ in reply)
    else:
        live = (dict(reply).get(call.command[1], [0, -1]) if verb == "RANGE" else reply)[1]
    return live, (1 << count) - 1 & ~live


def check_large(record, verdicts):
    for key, ops in histories([call for call in record.large if check_reply(call, verdicts)], verdicts).items():
        verdicts.cases["large-values"] += sum(op.call.definite for op in ops)
        if not Search(Value(), ops).succeeds():
            verdicts.fail("large-values", "no order explains", key)
    for node, peak, budget in record.memory:
        verdicts.expect("memory", peak <= budget, node, f"used {peak >> 20} MiB of {budget >> 20}")


def check_expiries(record, verdicts):
    for reserve, read, *extensions in record.expiries:
        if reserve.code or read.code:
            continue
        grants = [reserve, *(call for call in extensions if not call.code)]
        ttls = [int(call.command[-1]) / 1000 for call in grants]
        if any(read.answered < call.sent + ttl for call, ttl in zip(grants, ttls)):
            check = "extended" if extensions else "never-early"
            verdicts.expect(check, read.reply[1] == int(reserve.command[3]), *grants, "but", read)
        if all(read.sent > call.answered + ttl + 2 for call, ttl in zip(grants, ttls)):
            verdicts.expect("expires-in-2s", read.reply[1] == 0, *grants, "but", read)


def check_cluster(record, verdicts):
    for fault, taken, allowed in record.recoveries:
        verdicts.expect("catch-up", taken <= allowed, f"{taken:.0f} s after {fault}")
        verdicts.slowest_recovery = max(verdicts.slowest_recovery, taken)
    for status, output in record.verifications:
        verdicts.expect("checksums", status == 0, output)
    for ranges, _ in record.listings:
        starts, ends = [r["start"] for r in ranges], [r["end"] for r in ranges]
        tiled = starts == [""] + ends[:-1] and ends[-1] == "" and starts == sorted(set(starts))
        verdicts.expect("tiling", tiled and len({r["id"] for r in ranges}) == len(ranges), list(zip(starts, ends)))
    for ranges, splits in record.listings[-1:]:
        starts = {r["start"] for r in ranges}
        for key in splits:
            verdicts.expect("splits", key in starts, "no range starts at", key)
    for fault, begin, end in record.outages:
        served = any(begin < call.sent and not call.code and call.answered < end and call.command[0] == "STOCK.ADD"
                     for call in record.calls)
        verdicts.expect("majority-serves", served, "no write was acknowledged during", fault)
    for call in record.forbidden:
        verdicts.expect("old-disk-waits", not call.definite, call)
    for call in record.held_up:
        verdicts.expect("held-up", not call.definite, call)
