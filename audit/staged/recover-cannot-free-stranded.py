#!/usr/bin/env python3
"""The power fails while a third replica is being added, and the new node never comes back. The two voters then hold out for
the learner's log. `larch recover` must bring those ranges back, with every value. The voters' disks are frozen just before the cut,
so that the learners stay learners. It needs root, mkfs.ext4 and fsfreeze."""
import sys
sys.dont_write_bytecode = True
from lab import *


def shell(*words):
    subprocess.run(words, check=True, capture_output=True)


def ranges():
    return json.loads(cluster.said) if cluster.run("ranges", "--json") else []


def installed(node):
    try:
        page = urllib.request.urlopen(f"http://127.0.0.1:{node.port + 2}/metrics", timeout=5).read().decode()
    except OSError:
        return 0
    return sum(float(line.split()[-1]) for line in page.splitlines() if 'event="snapshot-installed"' in line)


Cluster.keys = [f"k{i:04}" for i in range(1500)]
cluster, disk = Cluster(nodes=2, port=22400, found=False), f"{root}/disk"
os.mkdir(disk)
shell("truncate", "-s", "16G", disk + ".img")
shell("mkfs.ext4", "-q", disk + ".img")
shell("mount", "-o", "loop", disk + ".img", disk)
mounts.append(disk)
for i, node in enumerate(cluster.nodes):
    node.data = f"{disk}/{i}"
    os.symlink(f"{root}/{i}.log", node.data + ".log")
    node.start()
require(cluster.run("init", "--replicas", 3) and cluster.run("split", *cluster.keys), "set-up: no cluster")
require(soon(20, lambda: cluster.serves(cluster.nodes[0])), "set-up: two voters do not serve")

shell("sync", "-f", disk)  # so that the freeze is prompt
new = Node(cluster, "new", 22406)
new.start()
cluster.nodes.append(new)
deadline = time.time() + 60
while not installed(new):
    require(time.time() < deadline, "set-up: the new node was sent nothing")
shell("fsfreeze", "--freeze", disk)
try:
    time.sleep(0.5)
    for node in cluster.nodes:
        node.process.kill()
finally:
    shell("fsfreeze", "--unfreeze", disk)
for node in cluster.nodes:
    node.process.wait()
    shutil.rmtree(node.marks)
for node in cluster.nodes[:2]:
    node.start()


def leaderless():
    return [r for r in ranges() or [{"leader": 0, "replicas": []}] if not r["leader"]]


require(soon(30, ranges), "set-up: the nodes did not come back")
require(not soon(25, lambda: not leaderless()), "set-up: no range was stranded")
stranded = sum(any(m["learner"] for m in r["replicas"]) for r in leaderless())
require(stranded, "set-up: no stranded range has a learner")
for _ in range(2):
    cluster.run("recover", "--yes")
    said = cluster.said.splitlines()[-1]
    if soon(10, lambda: not leaderless()):
        break
else:
    sys.exit(f"after two runs of recover, {len(leaderless())} ranges have no leader: {said}")
lost = sum(not soon(10, lambda: cluster.nodes[0].ask("GET", k + "/probe") == b"1") for k in cluster.keys)
require(not lost, f"{lost} values from before the cut are not served")
print(f"recover brought back all {stranded} ranges that waited for a learner")
