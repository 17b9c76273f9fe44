#!/usr/bin/env python3
"""A thief with a stolen read token has a Redis connection and six streams open when the token is revoked. Only then does it announce
the largest message on each stream, and trickle it in at 16 KiB a second; and it sends a large command on the Redis port.
docs/security.md gives a client without a valid token 4 KiB, and closes it after 10 or 30 s. So 35 s after the revocation all
seven must be closed, and an application's write of 100 KB must get through."""
import struct, sys, threading
sys.dont_write_bytecode = True
from lab import *

PORT, STREAMS, WAIT, LARGEST = int(os.environ.get("PORT", 13400)), 6, 35, 13 << 18

tls = secure()
c = Cluster(nodes=1, replicas=1, port=PORT)
node = c.nodes[0]
require(c.run("token", "create", "stolen", "--role", "read", "--prefix", "s17/", "--json"), "set-up: " + c.said)
token = json.loads(c.said)["token"].encode()


def is_open(s):
    s.settimeout(0.3)
    try:
        while s.recv(4096):
            pass
    except OSError as e:
        return isinstance(e, TimeoutError)
    return False


def trickle(s):
    try:
        s.settimeout(None)
        s.sendall(struct.pack("<I", LARGEST))
        while True:
            s.sendall(bytes(16 << 10))
            time.sleep(1)
    except OSError:
        closed.append(s)


def large_write():
    began = time.time()
    try:
        done = subprocess.run([larch, "put", "s18/picture", "x" * 100_000, "--addr", node.addr], capture_output=True, text=True, timeout=30)
    except subprocess.TimeoutExpired:
        return False, 30
    return done.returncode == 0, time.time() - began


require(large_write()[0], "set-up: a large write fails anyway")
streams, closed = [node.open_stream(tls, token)[0] for _ in range(STREAMS)], []
redis = tls.wrap_socket(node.connect(), server_hostname="127.0.0.1")
redis.sendall(encode("AUTH", token))
require(redis.recv(100) == b"+OK\r\n", "set-up: the token does not work")
require(c.run("token", "revoke", "stolen"), "set-up: cannot revoke: " + c.said)
for s in streams:
    threading.Thread(target=trickle, args=(s,), daemon=True).start()
try:
    redis.sendall(encode("ECHO", bytes(1 << 20)))
except OSError:
    pass
time.sleep(WAIT)
redis_open, streams_open, (written, took) = is_open(redis), STREAMS - len(closed), large_write()
figure = (f"{WAIT} s after the revocation, {streams_open} of {STREAMS} streams and {int(redis_open)} of 1 Redis connection were still open, "
          f"and a write of 100 KB {'succeeded' if written else 'failed'} in {took:.1f} s")
require(written and not streams_open and not redis_open, figure)
print(figure)
