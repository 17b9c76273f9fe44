"""Shows that the checks can fail: an honest record passes, and each doctored one fails the check that it should."""

import dataclasses

import contract
from checks import CHECKS, Lapses, Record, Verdicts, judge
from resp import Call, Error, Status

OK = Status("OK")
LEDGER, COUNTER, VALUE, IDLE = "a/ledger", "b/counter", "c/value", "d/ledger"
STOCK, LONGER = "k/stock", "l/ledger"
FAULTS_ENDED = 100

# name: (sent, answered, connection, command, reply)
HONEST = {
    "add": (1, 2, 1, f"STOCK.ADD {LEDGER} 10 a", 10),
    "reserve": (3, 4, 1, f"STOCK.RESERVE {LEDGER} h 3 60000", 7),
    "repeat": (5, 6, 2, f"STOCK.ADD {LEDGER} 10 a", 10),
    "look": (7, 8, 2, f"STOCK.GET {LEDGER}", [10, 3]),
    "commit": (70, 71, 1, f"STOCK.COMMIT {LEDGER} h", OK),
    "release": (72, 73, 2, f"STOCK.RELEASE {LEDGER} h", Error("COMMITTED it was sold")),
    "lost": (74, None, 3, f"STOCK.ADD {LEDGER} 100 b", None),
    "lost again": (75, 90, 4, f"STOCK.ADD {LEDGER} 100 b", Error("STALE it was held up")),
    "last count": (101, 102, 1, f"STOCK.GET {LEDGER}", [107, 0]),
    "incr": (1, 2, 5, f"INCR {COUNTER}", 1),
    "refused": (3, 4, 5, f"INCRBY {COUNTER} 5", Error("TRYAGAIN no majority")),
    "last sum": (101, 102, 5, f"GET {COUNTER}", "1"),
    "unknown": (1, 3, 6, f"SET {VALUE} 0", Error("UNKNOWN no answer")),
    "first": (1, 3, 6, f"SET {VALUE} 1", OK),
    "second": (1, 3, 6, f"SET {VALUE} 2", OK),
    "get": (4, 5, 7, f"GET {VALUE}", "2"),
    "scan": (6, 7, 7, "RANGE b d", [[COUNTER, "1"], [VALUE, "2"]]),
    "third": (8, 9, 7, f"SET {VALUE} 3", OK),
    "fresh": (10, 11, 8, f"GET {VALUE}", "3"),
    "stock": (1, 2, 9, f"STOCK.ADD {IDLE} 5 a", 5),
    "hold": (3, 4, 9, f"STOCK.RESERVE {IDLE} h 2 1000", 3),
    "gone": (8, 9, 9, f"STOCK.GET {IDLE}", [5, 0]),
    "listing": (61, 62, 14, f"STOCK.ADD {STOCK} 5 a", 5),
    "cart": (63, 64, 14, f"STOCK.RESERVE {STOCK} h 2 4000", 3),
    "extend": (65, 66, 14, f"STOCK.EXTEND {STOCK} h 60000", OK),
    "shorten": (67, 68, 14, f"STOCK.EXTEND {STOCK} h 1", OK),
    "cart again": (69, 70, 14, f"STOCK.RESERVE {STOCK} h 2 4000", 3),
    "too soon": (71, 72, 14, f"STOCK.DEL {STOCK} d", Error("INSUFFICIENT .")),
    "paid": (73, 74, 14, f"STOCK.COMMIT {STOCK} h", OK),
    "delist": (75, 76, 14, f"STOCK.DEL {STOCK} e", OK),
    "too late": (77, 78, 14, f"STOCK.EXTEND {STOCK} h 1000", Error("COMMITTED .")),
    "listing again": (79, 80, 14, f"STOCK.ADD {STOCK} 5 a", 5),
    "unlisted": (81, 82, 14, "RANGE k l", []),
    "delisted": (83, 84, 14, f"STOCK.GET {STOCK}", [0, 0]),
    "relist": (85, 86, 14, f"STOCK.ADD {STOCK} 1 b", 1),
    "delist again": (87, 88, 14, f"STOCK.DEL {STOCK} e", OK),
    "relisted": (89, 90, 14, f"EXISTS {STOCK}", 1),
    "more stock": (1, 2, 15, f"STOCK.ADD {LONGER} 5 a", 5),
    "short hold": (3, 4, 15, f"STOCK.RESERVE {LONGER} h 2 3000", 3),
    "longer": (5, 6, 15, f"STOCK.EXTEND {LONGER} h 9000", OK),
    "still held": (12, 13, 15, f"STOCK.GET {LONGER}", [5, 2]),
    "gone at last": (18, 19, 15, f"STOCK.GET {LONGER}", [5, 0]),
}
CHAIN = {
    "link": (1, 2, 10, "INCR e/counter", 1),
    "between": (1, 2, 10, "GET e/counter", "1"),
    "loose link": (1, 2, 10, "INCR e/counter", Error("UNKNOWN no answer")),
    "after": (1, 2, 10, "GET e/counter", "1"),
    "last link": (1, 2, 10, "INCR e/counter", 2),
}
CARTS = {
    "delivery": (1, 2, 11, "STOCK.ADD h 100 a", 100),
    "brief": (3, 4, 11, "STOCK.RESERVE h b 1 1000", 99),
    "long": (3, 4, 11, "STOCK.RESERVE h l 2 60000", 97),
    "other": (3, 4, 11, "STOCK.RESERVE h o 4 60000", 93),
    "kept": (3, 4, 11, "STOCK.RESERVE h k 8 2000", 85),
    "keep on": (5, 6, 11, "STOCK.EXTEND h k 60000", OK),
    "kept on": (7, 8, 11, "STOCK.GET h", [100, 14]),
    "let go": (7, 8, 11, "STOCK.RELEASE h k", OK),
    "sale": (5, 6, 11, "STOCK.COMMIT h o", OK),
    "list": (7, 8, 11, "STOCK.HOLDS h", [["l", 2, 9]]),
    "counts": (7, 8, 11, "STOCK.GET h", [96, 2]),
    "late": (9, 10, 11, "STOCK.COMMIT h b", Error("EXPIRED .")),
    "later": (9, 10, 11, "STOCK.EXTEND h b 1000", Error("EXPIRED .")),
    "resent": (11, 13, 11, "STOCK.RESERVE h r 16 1000", Error("EXPIRED .")),
    "not held": (14, 15, 11, "STOCK.GET h", [96, 2]),
    "not sold": (14, 15, 11, "STOCK.COMMIT h r", Error("EXPIRED .")),
    "resent in time": (16, 18, 11, "STOCK.RESERVE h t 32 2001", 62),
}
WATCH = {
    "absent": (1, 2, 12, "STOCK.GET i", [0, 0]),
    "arrived": (3, 4, 12, "STOCK.GET i", [7, 0]),
    "still there": (5, 6, 12, "STOCK.GET i", [7, 0]),
    "imported": (11, 12, 12, "STOCK.GET i", [7, 0]),
}
LARGE = {
    "ship": (1, 2, 13, "SET j/value digest", OK),
    "fetch": (3, 4, 13, "GET j/value", "digest"),
}
LAPSES = {
    "one": (1, 2, 16, "STOCK.RESERVE m 0 1 3000", 3),
    "two": (1, 2, 16, "STOCK.RESERVE m 1 2 3000", 1),
    "prolong": (2, 3, 16, "STOCK.EXTEND m 1 9000", OK),
    "both": (2, 3, 17, "STOCK.GET m", [4, 3]),
    "only two": (4, 5, 17, "STOCK.HOLDS m", [["1", 2, 9]]),
    "still two": (6, 7, 17, "RANGE m m0", [["m", [4, 2]]]),
    "revive": (6, 7, 16, "STOCK.EXTEND m 0 1", Error("EXPIRED .")),
    "neither": (15, 16, 17, "STOCK.GET m", [4, 0]),
}
COUNTS, SOLD = {"f": 10, "g": 20}, {"f": 1}
RANGES = [dict(id=1, start="", end="m"), dict(id=2, start="m", end="")]

# (the check that must fail, other replies, other parts of the record)
DOCTORED = [
    ("linearizable", {"fresh": "2"}, {}),
    ("durable", {"last sum": None}, {}),
    ("first-answer", {"repeat": 20}, {}),
    ("conserved", {"last count": [207, 0]}, {}),
    ("one-ending", {"release": OK}, {}),
    ("never-early", {"look": [10, 0], "commit": Error("EXPIRED ."), "release": OK, "last count": [110, 0]}, {}),
    ("expires-in-2s", {"gone": [5, 2]}, {}),
    ("expires-in-2s", {"gone at last": [5, 2]}, {}),
    ("extended", {"still held": [5, 0]}, {}),
    ("extended", {"paid": Error("EXPIRED ."), "too late": Error("EXPIRED .")}, {}),
    ("extended", {"too late": OK}, {}),
    ("one-ending", {"too late": Error("EXPIRED .")}, {}),
    ("first-answer", {"cart again": Error("INSUFFICIENT .")}, {}),
    ("first-answer", {"delist again": Error("INSUFFICIENT .")}, {}),
    ("deleted", {"unlisted": [[STOCK, [3, 0]]], "delisted": [3, 0], "relist": 4}, {}),
    ("range", {"unlisted": [[STOCK, [0, 0]]]}, {}),
    ("linearizable", {"too soon": OK}, {}),
    ("linearizable", {"cart again": Error("CONFLICT .")}, {}),
    ("linearizable", {"cart again": Error("RELEASED .")}, {}),
    ("linearizable", {"unlisted": [[STOCK, [5, 0]]], "delisted": [5, 0], "relist": 6}, {}),
    ("linearizable", {"relisted": 0}, {}),
    ("pipeline-order", {"get": "1", "scan": [[COUNTER, "1"], [VALUE, "1"]]}, {}),
    ("pipeline-order", {"fresh": "0"}, {}),
    ("chains", {"between": None}, {}),
    ("chains", {"between": "2", "after": "2", "last link": 3}, {}),
    ("chains", {"last link": 3}, {}),
    ("imports", {}, {"imports": [(COUNTS, SOLD, [("f", 10), ("g", 20)])]}),
    ("imports", {}, {"imports": [(COUNTS, SOLD, [("f", 9), ("g", 40)])]}),
    ("imports", {}, {"imports": [(COUNTS, SOLD, [("f", 9)])]}),
    ("import-reads", {"still there": [0, 0]}, {}),
    ("import-reads", {"arrived": [0, 0], "still there": [0, 0], "imported": [0, 0]}, {}),
    ("import-reads", {"arrived": [8, 0]}, {}),
    ("crowd-client", {}, {"crowd": ["client k 5 4 6"]}),
    ("crowd-grpc", {}, {"crowd": ["grpc k 5 7 6"]}),
    ("crowd-redis", {}, {"crowd": ["redis k 5 0 6"]}),
    ("shelves", {}, {"shelves": ["shelves 5", "shelves 0 STOCK.GET k gave [1 0] and not [2 0]"]}),
    ("shelves-listed", {}, {"shelves": ["shelves-listed 0 k is listed as [1 0] and not as missing"]}),
    ("many-holds", {"list": [], "counts": [96, 0]}, {}),
    ("many-holds", {"list": [["l", 2, 9], ["o", 4, 9]]}, {}),
    ("many-holds", {"counts": [92, 2]}, {}),
    ("many-holds", {"counts": [96, 3]}, {}),
    ("many-holds", {"sale": Error("EXPIRED ."), "counts": [100, 2]}, {}),
    ("many-holds", {"late": OK}, {}),
    ("many-holds", {"late": Error("NOHOLD .")}, {}),
    ("many-holds", {"kept on": [100, 6]}, {}),
    ("many-holds", {"later": OK}, {}),
    ("many-holds", {"resent": Error("RELEASED .")}, {}),
    ("many-holds", {"not held": [96, 18]}, {}),
    ("many-holds", {"not sold": OK}, {}),
    ("many-holds", {"resent in time": Error("EXPIRED .")}, {}),
    ("stays-expired", {"still two": [["m", [4, 3]]]}, {}),
    ("stays-expired", {"still two": []}, {}),
    ("stays-expired", {"revive": OK}, {}),
    ("never-early", {"both": [4, 2]}, {}),
    ("never-early", {"still two": [["m", [4, 0]]]}, {}),
    ("expires-in-2s", {"neither": [4, 2]}, {}),
    ("remembered", {"repeat": 20}, {}),
    ("large-values", {"fetch": "another"}, {}),
    ("memory", {}, {"memory": [("n1", 3, 2)]}),
    ("tryagain", {"last sum": "6"}, {}),
    ("held-up", {"lost again": 107}, {}),
    ("range", {"scan": [[COUNTER, "1"]]}, {}),
    ("range", {"scan": [[COUNTER, "1"], [COUNTER, "1"], [VALUE, "2"]]}, {}),
    ("range", {"scan": [[VALUE, "2"], [COUNTER, "1"]]}, {}),
    ("old-disk-waits", {"refused": 6}, {}),
    ("replies", {"look": [10, 11]}, {}),
    ("replies", {"refused": Error("ERR internal")}, {}),
    ("replies", {"refused": Error("STALE at once")}, {}),
    ("tiling", {}, {"listings": [([RANGES[0], dict(id=2, start="n", end="")], [])]}),
    ("tiling", {}, {"listings": [(RANGES[:1], [])]}),
    ("splits", {}, {"listings": [(RANGES, ["g"])]}),
    ("checksums", {}, {"verifications": [(1, "replicas differ")]}),
    ("catch-up", {}, {"recoveries": [("a partition", 61, 60)]}),
    ("majority-serves", {}, {"outages": [("a pause", 10, 60)]}),
]


def verdicts_on(replies, parts):
    script = HONEST | CHAIN | CARTS | WATCH | LARGE | LAPSES
    calls = {name: Call(tuple(command.split()), sent, connection, position, answered, replies.get(name, reply))
             for position, (name, (sent, answered, connection, command, reply)) in enumerate(script.items())}
    chain, carts, watch, large, lapses = ([calls.pop(name) for name in part]
                                          for part in (CHAIN, CARTS, WATCH, LARGE, LAPSES))
    record = Record(
        calls=list(calls.values()), faults_ended=FAULTS_ENDED, recoveries=[("a partition", 5, 60)],
        listings=[(RANGES, ["m"])], verifications=[(0, "")], outages=[("a pause", 0, 10)],
        forbidden=[calls["refused"]], held_up=[calls["lost again"]],
        expiries=[(calls["hold"], calls["gone"]),
                  *((calls["short hold"], calls[read], calls["longer"]) for read in ("still held", "gone at last"))],
        chains=[chain], imports=[(COUNTS, SOLD, [("f", 9), ("g", 20)])], watches=[((0, 7), watch, [10])],
        crowd=["client k 5 5 6"], shelves=["shelves 5"], carts=[carts], large=large, memory=[("n1", 2, 2)],
        lapses=[Lapses("m", lapses[:2], lapses[2:])], calm=(0, 20), foretold=[("remembered", calls["repeat"], 10)])
    verdicts = Verdicts()
    judge(dataclasses.replace(record, **parts), verdicts)
    return verdicts


def prove_checks():
    """Returns the number of doctored records, or raises if one goes unnoticed."""
    honest = verdicts_on({}, {})
    assert not honest.violations, f"the honest record fails: {dict(honest.violations)}"
    assert all(honest.outcome(check) == "TOO FEW" for check in CHECKS), "a check passes on next to nothing"
    for check, replies, parts in DOCTORED:
        assert verdicts_on(replies, parts).outcome(check) == "VIOLATED", f"{check} missed {replies or parts}"
    for reply, expected in (("OK", OK), ("1", 1), (Error("ERR"), contract.ERR), (Error("ERR no"), contract.NOHOLD)):
        assert not contract.matches(reply, expected), f"{reply!r} passes for {expected!r}"
    return len(DOCTORED)


if __name__ == "__main__":
    print(f"The checks caught all {prove_checks()} doctored records.")
