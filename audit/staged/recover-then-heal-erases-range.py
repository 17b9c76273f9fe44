#!/usr/bin/env python3
"""Needs root and nft. Of four nodes, one is cut off for longer than --replace-after, so the others rebuild its replicas. An operator on
its side sees three nodes down, and runs `larch recover --empty-lost-keys`, which keeps that node's logs. Then the links are mended. The
operator was wrong, and one side's later writes must go. But counts that all replicas had before the cut must survive.
The three freeze when they hear of it. The operator stops the fourth, and cancels the recovery."""
import contextlib, os, sys
sys.dont_write_bytecode = True
if "OWN_NETWORK" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "OWN_NETWORK": "1"})
from lab import *

FAR = 4242  # the group whose sockets are beyond the cut


@contextlib.contextmanager
def far_side():
    os.setgid(FAR)
    yield
    os.setgid(0)


def cut(nodes):
    """Leaves n4 unable to reach these nodes, and all unable to reach it if that is all three."""
    rules = [f"meta skgid {FAR} tcp dport {n.port} reject with tcp reset;" for n in nodes]
    rules += [f"meta skgid 0 tcp dport {far.port} reject with tcp reset;"] * (len(nodes) == 3)
    subprocess.run(["nft", "-f", "-"], text=True, check=True,
                   input=f"flush ruleset\ntable ip cut {{ chain out {{ type filter hook output priority 0; {' '.join(rules)} }}; }}")


subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
os.environ["LARCH_REPLACE_AFTER"] = "3s"
cluster = Cluster(nodes=4, found=False)
*near, far = cluster.nodes
for node in near:
    node.start()
with far_side():
    far.start()
require(cluster.run("init") and cluster.run("split", *cluster.keys), "set-up: no cluster")
require(all(near[0].ask("STOCK.ADD", k, 10, "first") == 10 for k in cluster.keys), "set-up: no writes")


def held_by_far():
    require(cluster.run("ranges", "--json"), "set-up: no list of ranges")
    return [r["start"] for r in json.loads(cluster.said) if any(m["node"] == 4 for m in r["replicas"])]


def erased():
    """The keys of which the three nodes list no replica."""
    listing = subprocess.run([larch, "ranges", "--json", "--addr", ",".join(n.addr for n in near)], capture_output=True, text=True).stdout
    return {"", *cluster.keys} - {r["start"] for r in json.loads(listing or "[]") if any(m["applied"] for m in r["replicas"])}


for attempt in 1, 2:  # it depends on which of two messages is first
    require(soon(40, lambda: len(held_by_far()) >= 10), "set-up: n4 got no share")
    time.sleep(2)
    require(cluster.healthy(), "set-up: the cluster is not whole")
    cut(near)
    require(soon(60, lambda: not held_by_far()), "set-up: n4 was not replaced")
    require(cluster.run("ranges", "--directory", "--json") and json.loads(cluster.said)[0]["leader"], "set-up: the directory has no leader")
    leader = near[json.loads(cluster.said)[0]["leader"] - 1]
    with far_side():
        cluster.run("recover", "--yes", "--empty-lost-keys")
    require("go on with n4" in cluster.said and "Recovered" in cluster.said, f"set-up: recover did not reach n4: {cluster.said}")
    time.sleep(0.7)
    cut([leader])  # the links do not all come back at the same instant
    time.sleep(1.5)
    cut([])
    time.sleep(8)
    far.stop()  # it has another history now, which only the operator may discard
    cluster.run("recover", "--cancel", "--yes")
    if not soon(30, lambda: not erased()):
        sys.exit(f"at try {attempt}, 30 s after the recovery was cancelled ({cluster.said}), {len(erased())} of 21 ranges list no replica, and are erased or frozen")
    lost = sum(not soon(10, lambda: near[0].ask("STOCK.GET", k) == [10, 0]) for k in cluster.keys)
    require(not lost, f"{lost} of 20 counts from before the cut are not served")
    shutil.rmtree(far.data)
    with far_side():
        far.start()
print("every count from before the cuts survived")
