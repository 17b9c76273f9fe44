"""Scripted commands on healthy clusters: every reply, every error code, bad input, the verbs and their JSON."""

import pathlib
import shlex
import signal
import ssl
import time

from cluster import ID_WINDOW, Cluster, free_addresses
from resp import Error, Status, decode, dial, encode, exchange

OK = Status("OK")
ERR, WRONGTYPE, CONFLICT, INSUFFICIENT = map(Error, ("ERR", "WRONGTYPE", "CONFLICT", "INSUFFICIENT"))
MISMATCH, RELEASED, COMMITTED, EXPIRED, NOHOLD = map(Error, ("MISMATCH", "RELEASED", "COMMITTED", "EXPIRED", "NOHOLD"))
MOST, MIB, HOUR = 2**63 - 1, 1 << 20, 3_600_000


def holds(*expected):
    return lambda reply: [tuple(h[:2]) for h in reply] == list(expected) and all(0 < h[2] <= HOUR for h in reply)


STOCK = [
    ("STOCK.GET s", [0, 0]), ("STOCK.HOLDS s", []),
    ("STOCK.ADD s -1 short", INSUFFICIENT), ("STOCK.ADD s 10 a", 10), ("STOCK.ADD s -1 short", INSUFFICIENT),
    ("STOCK.ADD s 10 a", 10), ("STOCK.ADD s 11 a", CONFLICT), ("STOCK.SET s 10 a", CONFLICT),
    (f"STOCK.RESERVE s a 1 {HOUR}", CONFLICT), ("STOCK.ADD other 3 a", 3),
    (f"STOCK.RESERVE s h1 4 {HOUR}", 6), (f"STOCK.RESERVE s h2 3 {HOUR}", 3), (f"STOCK.RESERVE s h1 4 {HOUR}", 6),
    (f"STOCK.RESERVE s h1 5 {HOUR}", CONFLICT), ("STOCK.RESERVE s h1 4 5000", CONFLICT), ("STOCK.ADD s 1 h1", CONFLICT),
    (f"STOCK.RESERVE s big 4 {HOUR}", INSUFFICIENT), ("STOCK.GET s", [10, 7]),
    ("STOCK.HOLDS s", holds(("h1", 4), ("h2", 3))), ("STOCK.HOLDS s LIMIT 1", holds(("h1", 4))),
    ("STOCK.HOLDS s AFTER h1", holds(("h2", 3))), ("STOCK.HOLDS s AFTER h2 LIMIT 5", []),
    ("STOCK.ADD s -4 below", INSUFFICIENT), ("STOCK.SET s 6 low", INSUFFICIENT),
    ("STOCK.SET s 20 guess IFEQ 9", MISMATCH), ("STOCK.SET s 9 take IFEQ 10", OK), ("STOCK.SET s 9 take IFEQ 10", OK),
    ("STOCK.SET s 20 guess IFEQ 9", MISMATCH), ("STOCK.SET s 9 take", CONFLICT), ("STOCK.GET s", [9, 7]),
    ("STOCK.COMMIT s h1", OK), ("STOCK.COMMIT s h1", OK), ("STOCK.RELEASE s h1", COMMITTED), ("STOCK.GET s", [5, 3]),
    (f"STOCK.RESERVE s h1 4 {HOUR}", 6), ("STOCK.RELEASE s h2", OK), ("STOCK.RELEASE s h2", OK),
    ("STOCK.COMMIT s h2", RELEASED), ("STOCK.GET s", [5, 0]), (f"STOCK.RESERVE s big 4 {HOUR}", INSUFFICIENT),
    ("STOCK.COMMIT s big", NOHOLD), ("STOCK.RELEASE s big", OK), (f"STOCK.RESERVE s big 4 {HOUR}", INSUFFICIENT),
    ("STOCK.RELEASE s early", OK), (f"STOCK.RESERVE s early 1 {HOUR}", RELEASED), ("STOCK.COMMIT s early", RELEASED),
    ("STOCK.COMMIT s later", NOHOLD), (f"STOCK.RESERVE s later 1 {HOUR}", 4), ("STOCK.RESERVE s brief 2 100", 2),
    (f"STOCK.ADD full {MOST} a", MOST), ("STOCK.ADD full 1 b", ERR), (f"STOCK.RESERVE full h {MOST} {HOUR}", 0),
    (f"STOCK.RESERVE full i {MOST} {HOUR}", INSUFFICIENT), (f"STOCK.ADD full {-MOST - 1} c", INSUFFICIENT),
    ("STOCK.GET full", [MOST, MOST]), (("STOCK.ADD", "other", 1, "i" * 128), 4), ("stock.get other", [4, 0]),
]
EXTEND_AND_DEL = [
    ("STOCK.DEL e none", OK), ("EXISTS e", 0), ("STOCK.ADD e 9 a", 9), ("STOCK.DEL e none", OK), ("STOCK.GET e", [9, 0]),
    ("STOCK.EXTEND e h 1000", NOHOLD), ("STOCK.RESERVE e h 4 60000", 5), (f"STOCK.EXTEND e h {HOUR}", OK),
    ("STOCK.EXTEND e h 1", OK), ("STOCK.HOLDS e", lambda reply: HOUR / 2 < reply[0][2] <= HOUR),
    ("STOCK.RESERVE e h 4 60000", 5), (f"STOCK.RESERVE e h 4 {HOUR}", CONFLICT), ("STOCK.EXTEND e a 1000", CONFLICT),
    ("STOCK.DEL e held", INSUFFICIENT), ("STOCK.COMMIT e h", OK), ("STOCK.EXTEND e h 1000", COMMITTED),
    ("STOCK.DEL e held", INSUFFICIENT), ("STOCK.DEL e a", CONFLICT), ("STOCK.RELEASE e r", OK),
    ("STOCK.EXTEND e r 1000", RELEASED), ("STOCK.DEL e d", OK), ("STOCK.ADD e 9 a", 9), ("EXISTS e", 0), ("RANGE e f", []),
    ("STOCK.GET e", [0, 0]), ("SET e plain", OK), ("STOCK.ADD e 9 a", 9), ("STOCK.RESERVE e h 4 60000", 5),
    ("STOCK.COMMIT e h", OK), ("STOCK.RELEASE e h", COMMITTED), ("STOCK.DEL e d", OK), ("GET e", "plain"),
    ("STOCK.ADD lapsing 1 a", 1), ("STOCK.RESERVE lapsing h 1 100", 0),
]
AFTER_THE_TTL = [
    ("STOCK.DEL lapsing d", OK), ("STOCK.EXTEND lapsing h 1000", EXPIRED), ("EXISTS lapsing", 0),
    ("STOCK.COMMIT s brief", EXPIRED), ("STOCK.RELEASE s brief", OK), ("STOCK.COMMIT s brief", EXPIRED),
    ("STOCK.RESERVE s brief 2 100", EXPIRED), ("STOCK.HOLDS s", holds(("later", 1))), ("STOCK.GET s", [5, 1]),
]
PLAIN = [
    ("GET p", None), ("EXISTS p", 0), ("SET p 1 XX", None), ("SET p 1 IFEQ 0", None), ("SET p 1 NX", OK),
    ("SET p 2 NX", None), ("SET p 2 XX", OK), ("SET p 3 IFEQ 1", None), ("SET p 3 IFEQ 2", OK), ("GET p", "3"),
    ("INCR p", 4), ("DECR p", 3), ("INCRBY p 10", 13), ("DECRBY p 20", -7), ("INCR n", 1), ("SETNX n 5", 0),
    ("EXISTS p n p none", 3), ("MGET p none s n", ["-7", None, None, "1"]), ("DEL n none n", 1), ("DEL n", 0),
    ("SET t text", OK), ("INCR t", ERR), (f"SET u {MOST}", OK), ("INCR u", ERR), (f"DECRBY u {-MOST - 1}", ERR),
    ("GET u", str(MOST)), ("SET empty ''", OK), ("GET empty", ""), ("EXISTS empty", 1),
    (("SET", "\0\xff\r\n", "\r\n\0\xfe"), OK), (("GET", "\0\xff\r\n"), "\r\n\0\xfe"),
    (("SET", "K" * 1024, "v" * MIB), OK), (("GET", "K" * 1024), "v" * MIB), (("SET", "\xff", "last"), OK),
    ("RANGE p t", [["p", "-7"], ["s", [5, 1]]]), ("RANGE p '' LIMIT 1", [["p", "-7"]]), ("RANGE p p", []),
    ("RANGE t ''", [["t", "text"], ["u", str(MOST)], ["\xff", "last"]]), ("RANGE '' A", [["\0\xff\r\n", "\r\n\0\xfe"]]),
    ("PING", Status("PONG")), ("PING hello", "hello"), ("ECHO a", "a"), ("SELECT 0", OK), ("CLIENT SETNAME a", OK),
    ("INFO", lambda reply: type(reply) is str and ":" in reply), ("HELLO 2", lambda reply: "proto" in reply[::2]),
    ("HELLO 3", lambda reply: reply["proto"] == 3), ("QUIT", OK),
]
BAD = [(command, WRONGTYPE) for command in (
    "GET s", "SET s 1", "INCR s", "DECRBY s 1", "DEL s", "STOCK.GET p", "STOCK.ADD p 1 a", "STOCK.SET p 1 b",
    "STOCK.RESERVE p c 1 1000", "STOCK.COMMIT p x", "STOCK.RELEASE p x", "STOCK.HOLDS p",
    "STOCK.EXTEND p x 1000", "STOCK.DEL p d",
)] + [(command, ERR) for command in (
    "NONSENSE", "EXEC", "SELECT 1", "GET", "GET ''", "SET '' v", "SET p", "SET p 1 NX XX", "SET p 1 IFEQ",
    "SET p 1 EX 10", "INCRBY p one", "INCRBY p 1.5", f"INCRBY p {MOST + 1}", "DEL", "MGET", "DEL p ''",
    ("SET", "K" * 1025, "v"), ("SET", "p", "v" * (MIB + 1)), ("STOCK.ADD", "s", 1, "i" * 129),
    "STOCK.GET", "STOCK.GET s s", "STOCK.ADD s 1", "STOCK.ADD s 1 ''", "STOCK.ADD s one x", f"STOCK.ADD s {MOST} y",
    "STOCK.SET s -1 x", "STOCK.SET s 1 x IFEQ", "STOCK.SET s 1 x IFEQ one", "STOCK.RESERVE s x 0 1000",
    "STOCK.RESERVE s x -1 1000", "STOCK.RESERVE s x 1 0", "STOCK.RESERVE s x 1 -5", f"STOCK.RESERVE s x 1 {MOST}",
    "STOCK.RESERVE s '' 1 1000", "STOCK.COMMIT s", "STOCK.RELEASE s ''", "STOCK.HOLDS s LIMIT -1",
    "STOCK.HOLDS s AFTER", "RANGE a", "RANGE a b LIMIT", "RANGE a b LIMIT -1",
    "STOCK.EXTEND s later", "STOCK.EXTEND s later 0", f"STOCK.EXTEND s later {MOST}", "STOCK.DEL s", "STOCK.DEL s ''",
)]
NOTHING_CHANGED = [("STOCK.GET s", [5, 1]), ("GET p", "-7"), ("STOCK.ADD s 1 x", 6), ("STOCK.ADD s -1 z", 5)]
REFUSALS_STAND = [
    ("DEL p", 1), ("STOCK.ADD p 1 a", WRONGTYPE), ("STOCK.SET p 1 b", WRONGTYPE), ("STOCK.RESERVE p c 1 1000", WRONGTYPE),
    ("STOCK.DEL p d", WRONGTYPE), ("STOCK.ADD p 2 a", CONFLICT), ("SET p -7 NX", OK),
    (f"STOCK.SET o {MOST} a", OK), ("STOCK.ADD o 1 b", ERR), ("STOCK.DEL o c", OK), ("STOCK.ADD o 1 b", ERR), ("EXISTS o", 0),
]
GARBAGE = (b"*1\r\n$-5\r\n", b"*99999999999\r\n", b"*1\r\n$99999999999\r\n",
           b"*2\r\n:1\r\n\xff\r\n", b"*1\r\n$1\r\nabc\r\n")


def words(command):
    return shlex.split(command) if isinstance(command, str) else [str(word) for word in command]


def matches(reply, expected):
    if isinstance(reply, Error):  # It must begin with its code, and go on to say what is wrong.
        return isinstance(expected, Error) and reply.startswith((expected + " ", expected + "\t"))
    return expected(reply) if callable(expected) else type(reply) is type(expected) and reply == expected


def play(cluster, verdicts, script):
    """Sends each command through another node than the one before it."""
    for i, (command, expected) in enumerate(script):
        for _ in range(20):
            call, = exchange(cluster.nodes[i % len(cluster.nodes)].resp, [words(command)], [])
            if call.code != "TRYAGAIN":
                break
        verdicts.expect("contract", call.answered and matches(call.reply, expected), call, f"not {expected!r:.100}")


def check_commands(cluster, verdicts):
    play(cluster, verdicts, STOCK + EXTEND_AND_DEL)
    time.sleep(2.2)
    play(cluster, verdicts, AFTER_THE_TTL + PLAIN + BAD + REFUSALS_STAND)
    node = cluster.nodes[0]
    for garbage in GARBAGE:
        with dial(node.resp) as sock:
            sock.settimeout(10)
            sock.sendall(garbage)
            verdicts.expect("contract", matches(decode(sock.makefile("rb")), ERR), garbage)
        for address in (node.addr, node.http):
            with dial(address) as sock:
                sock.sendall(garbage * 100)
    calls = exchange(node.resp, [("MULTI",), ("INCR", "p"), ("EXEC",)], [])
    verdicts.expect("contract", [call.code for call in calls[1:]] == ["ERR", "EXECABORT"], "a transaction", calls)
    play(cluster, verdicts, NOTHING_CHANGED)
    calls = exchange(node.resp, [("INCR", f"pipelined{i % 3}") for i in range(6000)], [], timeout=60)
    verdicts.expect("contract", [call.reply for call in calls] == [i // 3 + 1 for i in range(6000)], "a long pipeline")


def check_import(cluster, verdicts):
    def load(rows, succeeds, *flags, naming=""):
        result = cluster.run("import", "-", *flags, stdin=rows)
        good = (result.returncode == 0) == succeeds and naming in result.stdout + result.stderr
        verdicts.expect("command-line", good, "import of", repr(rows), "gave", result)

    load("i/a,1\ni/b,many\n", False, naming="line 2")
    load("i/a,1\ni/b,2\ni/a,3\n", False, naming="line 3")
    play(cluster, verdicts, [("RANGE i/ i0", []), ("SET i/plain v", OK), ("STOCK.ADD i/held 9 a", 9),
                             (f"STOCK.RESERVE i/held h 5 {HOUR}", 4)])
    load("i/plain,1\ni/held,4\ni/a,7\n", False, naming='line 2: "i/held" is short')
    play(cluster, verdicts, [("RANGE i/ i0", [["i/a", [7, 0]], ["i/held", [5, 5]], ["i/plain", "v"]]),
                             ("STOCK.GET i/held SHORT", [5, 5, 1])])
    rows = 'key,on_hand\ni/held,6\n"i/a,b",3\n'
    load(rows, True)
    play(cluster, verdicts, [("STOCK.GET i/held", [6, 5]), ("STOCK.ADD i/a,b -1 a", 2)])
    load(rows, False, naming="imported before")
    export = cluster.run("export", "--start", "i/", "--end", "i0").stdout
    verdicts.expect("command-line", export.endswith('i/a,7\n"i/a,b",2\ni/held,6\n'), "export gave", export)
    play(cluster, verdicts, [("STOCK.DEL i/a,b d", OK)])
    load(rows, False, naming="imported before")
    export = cluster.run("export", "--start", "i/", "--end", "i0").stdout
    verdicts.expect("command-line", export.endswith("i/a,7\ni/held,6\n"), "after a delete, export gave", export)
    load(rows, True, "--again")
    play(cluster, verdicts, [("STOCK.GET i/a,b", [3, 0])])


def check_id_window(cluster, verdicts):
    play(cluster, verdicts, [("STOCK.ADD w 5 a", 5), (f"STOCK.RESERVE w h 2 {HOUR}", 3), ("STOCK.ADD x 5 a", 5),
                             ("STOCK.RESERVE x h 2 5000", 3), (f"STOCK.EXTEND x h {HOUR}", OK)])
    time.sleep(0.8 * ID_WINDOW)
    play(cluster, verdicts, [("STOCK.ADD w 5 a", 5)])
    time.sleep(3 * ID_WINDOW)
    play(cluster, verdicts, [(f"STOCK.RESERVE w h 2 {HOUR}", 3), ("STOCK.ADD w 5 a", 10), ("STOCK.COMMIT w h", OK),
                             ("STOCK.RESERVE x h 2 5000", 3), ("STOCK.GET x", [5, 2])])
    time.sleep(0.8 * ID_WINDOW)
    play(cluster, verdicts, [(f"STOCK.RESERVE w h 2 {HOUR}", 3), ("STOCK.COMMIT w h", OK), ("STOCK.GET w", [8, 0])])


def check_verbs(cluster, verdicts, description):
    def fact(holds, *evidence):
        verdicts.expect("command-line", holds, *evidence)

    def has(item, **fields):
        fact(all(type(item.get(name)) is kind for name, kind in fields.items()), item, "should have", fields)

    def exits(succeeds, command, **options):
        result = cluster.run(*words(command), **options)
        fact((result.returncode == 0) == succeeds, command, "exited with", result.returncode, result.stderr)

    for node in description["nodes"]:
        has(node, id=int, pid=int, addr=str, resp=str, http=str, data=str, argv=list)
    exits(True, "split - --json", stdin="q\nt\n")
    exits(True, "split q")
    exits(True, "status --wait 60s")
    status, ranges = cluster.ask("status"), cluster.ask("ranges")
    has(status, nodes=list, ranges=int, unavailable=int, under_replicated=int)
    for node in status["nodes"]:
        has(node, id=int, addr=str, live=bool, replicas=int, leaders=int)
    for one in ranges:
        has(one, id=int, start=str, end=str, leader=int, replicas=list)
        for replica in one["replicas"]:
            has(replica, node=int, commit=int, applied=int)
    fact([r["start"] for r in ranges] == ["", "q", "t"] and status["ranges"] == 3, ranges, status)
    exits(True, "verify --json")
    exits(False, "init")
    exits(True, "stock add cli 3 a")
    exits(False, "stock reserve cli h 4")
    exits(False, "stock extend cli h")
    exits(True, "stock del absent")
    exits(False, "get missing")
    play(cluster, verdicts, [("STOCK.ADD cli 3 a", 3), ("STOCK.GET cli", [3, 0])])
    if cluster.run("stock", "add", b"cli\xff", "5", "a").returncode == 0:  # It may refuse the key, but not alter it.
        play(cluster, verdicts, [(("STOCK.GET", "cli\xff"), [5, 0])])
    listen, resp, http = free_addresses(3)
    exposed = cluster.run("start", "--data", f"{cluster.folder}/exposed", "--listen", "192.0.2.1:7400")
    fact(exposed.returncode != 0 and "--insecure" in exposed.stderr, "off loopback:", exposed.stderr)
    exits(False, f"status --addr {listen}")
    exits(False, f"start --data {cluster.nodes[0].data} --listen {listen} --resp {resp} --http {http}")


def check_dead_node_and_resumption(cluster, verdicts):
    node = cluster.nodes[2]
    node.stop()
    time.sleep(3)
    status, verify = cluster.ask("status"), cluster.run("verify", "--timeout", "3s")
    dead = [entry["addr"] for entry in status["nodes"] if not entry["live"]]
    verdicts.expect("command-line", dead == [node.addr] and status["under_replicated"] == status["ranges"], status)
    verdicts.expect("command-line", verify.returncode != 0, "verify passed with a dead replica")
    dev = cluster.children.pop()
    dev.send_signal(signal.SIGINT)
    dev.wait(60)
    verdicts.expect("command-line", not any(node.running() for node in cluster.nodes), "dev left a node running")
    pathlib.Path(cluster.folder, "cluster.json").unlink(missing_ok=True)
    cluster.start_dev()
    play(cluster, verdicts, [("STOCK.GET w", [8, 0]), ("GET p", "-7")])


def check_access(cluster, verdicts):
    ca, certs = f"{cluster.folder}/ca", f"{cluster.folder}/certs"
    cluster.run("cert", "ca", "--ca", ca).check_returncode()
    cluster.run("cert", "node", "--ca", ca, "--out", certs, "127.0.0.1").check_returncode()
    cluster.start_nodes(1, flags=("--certs", certs))
    time.sleep(5)
    status = cluster.run("status", "--certs", certs, "--wait", "1s")
    verdicts.expect("command-line", status.returncode != 0, "a node initialized a cluster by itself")
    cluster.run("init", "--certs", certs, "--replicas", "1").check_returncode()
    reader, writer = (cluster.run("token", "create", role, "--role", role, "--prefix", "s/", "--certs", certs)
                      .stdout.strip() for role in ("read", "write"))
    context = ssl.create_default_context(cafile=f"{certs}/ca.crt")
    with context.wrap_socket(dial(cluster.nodes[0].resp), server_hostname="127.0.0.1") as sock:
        sock.settimeout(30)
        stream = sock.makefile("rb")

        def expect(command, expected):
            sock.sendall(encode(words(command)))
            reply = decode(stream)
            verdicts.expect("access", matches(reply, expected), command.split()[0], "gave", reply, "not", expected)

        for command, expected in (
            ("SET s/k 1", Error("NOAUTH")), ("AUTH wrong", Error("NOAUTH")), ("GET s/k", Error("NOAUTH")),
            (f"AUTH {reader}", OK), ("SET s/k 1", Error("NOPERM")), ("GET s/k", None),
            ("STOCK.EXTEND s/k h 1", Error("NOPERM")), ("STOCK.DEL s/k d", Error("NOPERM")),
            (f"AUTH anyone {writer}", OK), ("SET s/k 2", OK), ("SET t/k 2", Error("NOPERM")),
            ("DEL s/k t/k", Error("NOPERM")), ("RANGE s/ t", Error("NOPERM")), ("RANGE s/ s0", [["s/k", "2"]]),
        ):
            expect(command, expected)
        cluster.run("token", "revoke", "write", "--certs", certs).check_returncode()
        expect("GET s/k", Error("NOAUTH"))


def contract(cluster, verdicts, _seed):
    check_verbs(cluster, verdicts, cluster.start_dev())
    check_commands(cluster, verdicts)
    check_import(cluster, verdicts)
    check_id_window(cluster, verdicts)
    check_dead_node_and_resumption(cluster, verdicts)
    with Cluster(cluster.binary, f"{cluster.folder}/secure") as secure:
        check_access(secure, verdicts)
    verdicts.cases["ran"] += 1
