#!/usr/bin/env python3
"""A delivery is booked. Well within the id window (10 s here) its caller sends it again, at the end of a Redis pipeline of reads.
The caller's send() returns at once. But the other two nodes are paused, so this one stops reading the pipeline, whose
end stays on the caller's machine until the window has passed. It is Larch that held the copy up, so it must not apply twice:
it must get the first answer or a refusal, on a connection that stays open.
An id outlasts its window, so the script first measures by how much, and the pause lasts until the ids could have been forgotten."""
import sys
sys.dont_write_bytecode = True
from lab import *

os.environ["LARCH_ID_WINDOW"] = "10s"
cluster = Cluster(port=20180)
door, others = cluster.nodes[0], cluster.nodes[1:]
keys, reads = [k + "/kettle" for k in cluster.keys], [encode("GET", f"k05/{i:0200}") for i in range(12000)]
pipeline = b"".join(reads + [encode("STOCK.ADD", k, 5, "delivery") for k in keys])
began = time.monotonic()
require(door.ask("STOCK.ADD", "control", 5, "delivery") == 5, "set-up: could not write")
require(soon(40, lambda: door.ask("STOCK.ADD", "control", 5, "delivery") == 10), "an id was not free again 40 s into a window of 10 s")
remembered = time.monotonic() - began
link = door.connect(90)
link.setsockopt(socket.SOL_SOCKET, 32, 4 << 20)  # SO_SNDBUFFORCE: room for the whole pipeline, as Linux gives a busy socket by itself
replies = link.makefile("rb")
link.sendall(encode("PING"))
require(decode(replies) == "PONG", "set-up: no connection")

first = time.monotonic()
require(all(door.ask("STOCK.ADD", k, 5, "delivery") == 5 for k in keys), "set-up: could not write")
time.sleep(first + 7.5 - time.monotonic())
for n in others:
    n.process.send_signal(signal.SIGSTOP)
time.sleep(0.5)
link.sendall(pipeline)
sent = time.monotonic() - first
require(sent < 9, f"set-up: the repeats were sent only after {sent:.1f} s")
time.sleep(first + remembered + 2 - time.monotonic())
for n in others:
    n.process.send_signal(signal.SIGCONT)
try:
    answers = set([decode(replies) for _ in reads + keys][len(reads):])
except OSError:
    answers = {"BROKEN"}
print("The repeats were answered", answers)
time.sleep(6)
counts = [door.ask("STOCK.GET", k) for k in keys]
require(all(c in ([5, 0], [10, 0]) for c in counts), f"set-up: the reads gave {counts}")
require([10, 0] not in counts, f"{counts.count([10, 0])} of {len(keys)} deliveries were applied twice, though repeated {sent:.1f} s into a window of 10 s")
require(answers <= {5, "STALE", "TRYAGAIN", "UNKNOWN"}, f"the repeats got {answers}, and not just the first answer or a refusal")
print("no delivery was applied twice")
