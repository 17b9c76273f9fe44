"""Who belongs to a cluster: copies of folders, empty folders, strangers, a node's own id window, revoked tokens."""

import os
import shutil
import signal
import ssl
import time

from catalogue import set_flag
from cluster import EAGER, ID_WINDOW, Cluster, Node, eventually, free_addresses
from pressure import found
from resp import decode, dial, encode, exchange, now
from scenarios import Trial, acknowledge_without, kill_all
from workload import read_of


def refuse_all(trial, nodes, reads, seconds):
    deadline = now() + seconds
    while now() < deadline:
        for node in nodes:
            trial.record.forbidden += exchange(node.resp, reads, trial.record.calls, timeout=1)
        time.sleep(0.2)


def copy_beside_original(trial):
    """The copy lacks some writes, and names the cluster as its seeds. It must wait, even once the original is gone."""
    original = trial.busy_leader()
    addr, resp, http = free_addresses(3)
    data = original.data + ".copy"
    copy = Node(dict(addr=addr, resp=resp, http=http, data=data, log=data + ".log", argv=list(original.argv)), None)
    for flag, value in (("--data", data), ("--listen", addr), ("--advertise", addr), ("--resp", resp), ("--http", http)):
        set_flag(copy, flag, value)
    original.stop()
    shutil.copytree(original.data, data)
    original.start()
    trial.recover("copying a folder")
    writes = trial.insist([("STOCK.ADD", key, 9, "uncopied") for key in trial.fresh_keys(12, "ledger")])
    reads = [read_of(write.command[1]) for write in writes]
    beside = trial.cluster.run(*copy.argv[1:])
    trial.verdicts.expect("identity", beside.returncode and "a copy of this folder is in use" in beside.stderr, beside)
    set_flag(copy, "--marks", data + ".marks")  # As on another machine; on the same one, a lock stops it sooner.
    copy.start()
    try:
        refuse_all(trial, [copy], reads, 6)
        members = {node["addr"]: node["live"] for node in trial.cluster.ask("status")["nodes"]}
        trial.verdicts.expect("identity", members == {node.addr: True for node in trial.nodes}, "beside a copy:", members)
        original.stop()
        refuse_all(trial, [copy], reads, 6)
        original.start()
    finally:
        copy.stop()
    with open(copy.log) as log:
        trial.verdicts.expect("identity", "is a copy of" in log.read(), copy.log, "does not say why it waits")
    shutil.rmtree(data)


def forget_mounts(trial):
    """The only two nodes that have some writes start on empty folders, and later on their own."""
    a, b, c = trial.dice.sample(trial.nodes, 3)
    reads = acknowledge_without(trial, c)
    for node in (a, b):
        node.send_signal(signal.SIGKILL)
    for node in (a, b):
        node.stop()
        os.rename(node.data, node.data + ".old")
    for node in trial.nodes:
        node.start()
    refuse_all(trial, trial.nodes, reads, 12)
    for node in (a, b):
        node.stop()
        node.restore_disk()
        node.start()
    trial.insist(reads)


def shorten_window(trial):
    for node in trial.nodes:
        set_flag(node, "--id-window", "1s")
    kill_all(trial)
    trial.recover("restarting with a shorter id window")
    began = now()
    writes = [("STOCK.ADD", key, 7, "long") for key in trial.fresh_keys(24, "ledger")]
    trial.insist(writes)
    time.sleep(max(0, began + 0.7 * ID_WINDOW - now()))
    repeats = exchange(trial.nodes[0].resp, writes, trial.record.calls, timeout=3)
    trial.verdicts.expect("identity", [call.reply for call in repeats] == [7] * len(writes), *repeats[:2])
    status = trial.cluster.ask("status")
    trial.verdicts.expect("identity", status["id_window_ns"] == ID_WINDOW * 10**9, status)


def check_strangers(cluster, verdicts):
    def exits(succeeds, *arguments):
        result = cluster.run(*arguments)
        verdicts.expect("identity", (result.returncode == 0) == succeeds, result)

    with Cluster(cluster.binary, f"{cluster.folder}/stranger") as other:
        other.start_nodes(1)
        other.run("init", "--replicas", "1").check_returncode()
        stranger, own = other.nodes[0], cluster.ask("status")["cluster"]
        mixed = f"{stranger.addr},{cluster.addresses}"
        exits(False, "put", "whose", "1", "--addr", mixed)
        exits(False, "put", "whose", "2", "--addr", stranger.addr, "--cluster-id", own)
        exits(True, "put", "whose", "3", "--addr", mixed, "--cluster-id", own)
        exits(True, "get", "whose")
        exits(False, "get", "whose", "--addr", stranger.addr)
        stranger.stop()
        exits(False, *stranger.argv[1:], "--cluster-id", own)


def check_revocation(cluster, verdicts):
    """A node misses a revocation, and is asked from the moment when it is back."""
    ca, certs = f"{cluster.folder}/ca", f"{cluster.folder}/certs"
    cluster.run("cert", "ca", "--ca", ca).check_returncode()
    cluster.run("cert", "node", "--ca", ca, "--out", certs, "127.0.0.1").check_returncode()
    cluster.start_nodes(3, flags=("--certs", certs))
    cluster.run("init", "--certs", certs).check_returncode()
    context = ssl.create_default_context(cafile=f"{certs}/ca.crt")

    def answer(node, token):
        try:
            with context.wrap_socket(dial(node.resp), server_hostname="127.0.0.1") as sock:
                sock.settimeout(10)
                sock.sendall(encode(("AUTH", token)))
                return decode(sock.makefile("rb")).split()[0]
        except (OSError, EOFError):
            return None

    for node, how in zip(cluster.nodes, ("pause", "kill", "kill all")):
        cluster.run("status", "--certs", certs, "--wait", "60s").check_returncode()
        token = cluster.run("token", "create", f"t{node.index}", "--role", "admin", "--certs", certs).stdout.strip()
        verdicts.expect("access", eventually(lambda: answer(node, token) == "OK", 10), "a new token is refused")
        others = [other for other in cluster.nodes if other is not node]
        node.send_signal(signal.SIGSTOP) if how == "pause" else node.stop()
        cluster.run("token", "revoke", f"t{node.index}", "--certs", certs,
                    "--addr", ",".join(other.addr for other in others)).check_returncode()
        for other in others if how == "kill all" else ():
            other.stop()
        node.send_signal(signal.SIGCONT) if how == "pause" else node.start()
        answers, deadline = set(), now() + 4
        while now() < deadline:
            answers.add(answer(node, token))
        verdicts.expect("access", answers - {None} and "OK" not in answers, "after a", how, "a revoked token got", answers)


def identity(cluster, verdicts, seed):
    found(cluster, flags=[EAGER])
    with Trial(cluster, verdicts, seed) as trial:
        check_strangers(cluster, verdicts)
        for fault in (copy_beside_original, forget_mounts, shorten_window):
            trial.inflict(fault)
    with Cluster(cluster.binary, f"{cluster.folder}/secure") as secure:
        check_revocation(secure, verdicts)
