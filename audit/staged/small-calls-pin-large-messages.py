#!/usr/bin/env python3
"""A client with a write token for one prefix gives its range some seconds of work: requests that try 256 times to increment a value of
1 MiB. Then it sends messages of 3 MB on streams, each with one small call for that range and one large call that is refused.
The node has --memory 512MiB and must stay within a tenth of that. The client stops at 1.5 GB."""
import struct, sys, threading
sys.dont_write_bytecode = True
from lab import *

PORT, LIMIT_MIB, STREAMS, MESSAGES = int(os.environ.get("PORT", 13400)), 512 * 11 // 10, 4, 125
HEADER_BYTES = 56
GET, SCAN, INCR, HAS_N, HAS_M, HAS_VALUE, HAS_END = 1, 3, 18, 2, 4, 16, 64

tls = secure()
c = Cluster(nodes=1, replicas=1, port=PORT)
node = c.nodes[0]
require(c.run("token", "create", "store", "--role", "write", "--prefix", "s17/", "--json"), "set-up: " + c.said)
token = json.loads(c.said)["token"].encode()
stored = subprocess.run([larch, "put", "s17/large", "-", "--addr", node.addr], input=b"1" * (1 << 20), capture_output=True)
require(stored.returncode == 0, "set-up: cannot store the value")


def uint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + uint(n >> 7)


def text(b):
    return uint(len(b)) + b


def open_stream():
    """Returns a stream and its file, the header for its messages, and the node's tick."""
    s, f = node.open_stream(tls, token)
    first = unframed(f)
    return s, f, first[:8] + uint(0) + struct.pack("<Q", 1), uint(struct.unpack("<Q", first[32:40])[0])


def flood(s, _, header, __):
    small = b"\0" + text(b"s17/a") + uint(1) + bytes([SCAN, HAS_N | HAS_M | HAS_END]) + uint(2) + uint(2 * 200) + text(b"s17/b")
    large = b"\0" + text(b"s17/a") + uint(1) + bytes([GET, HAS_M | HAS_VALUE]) + uint(2) + text(bytes(3_000_000))
    message = framed(header + small + large)
    try:
        for _ in range(MESSAGES):
            s.sendall(message)
            sent.append(len(message))
    except OSError:  # the node holds the client back, as it should
        pass


sent, floods = [], [threading.Thread(target=flood, args=open_stream()) for _ in range(STREAMS)]
s, f, header, tick = open_stream()
work = b"\0" + text(b"s17/large") + uint(256) + (bytes([INCR, HAS_N]) + uint(2)) * 256 + bytes(8) + uint(0) + tick + b"\0"
s.sendall(framed(header + work * 200))
time.sleep(0.3)
[t.start() for t in floods], [t.join() for t in floods]
time.sleep(1)
require(node.process.poll() is None, "the node died")
answer = unframed(f)[HEADER_BYTES:]
require(answer[1] == 0 and len(answer) > 512, "set-up: the increments were not carried out")
require(len(sent) >= STREAMS, "set-up: the messages were not taken")
figure = f"{len(sent)} messages on {STREAMS} streams took a node with --memory 512MiB to {node.peak_mib()} MiB; the bound is {LIMIT_MIB}"
require(node.peak_mib() <= LIMIT_MIB, figure)
print(figure)
