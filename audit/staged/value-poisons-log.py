#!/usr/bin/env python3
"""A caller whose token may write only under `junk/` must not make a node throw its log away. The log tells its batches from other
bytes by a salt, which must not follow from any id that a caller can learn, as it does those of disks from a redirect.
The caller stores values that hold empty batches for segments to come. They stay in the files that are recycled as those
segments. Then the shop sells, and all three nodes are stopped in good order and started again, on intact disks.
They must serve within 60 s, set nothing aside, and have every sale. If they do not, `larch recover` shows what was lost."""
import glob, re, struct, sys
sys.dont_write_bytecode = True
from lab import *

tls = secure()
c = Cluster(port=int(os.environ.get("PORT", 16430)))


def mint(name, prefix):
    require(c.run("token", "create", name, "--role", "write", "--prefix", prefix, "--json"), "cannot make a token: " + c.said)
    return json.loads(c.said)["token"]


def ask(token, *words):
    for _ in range(20):
        try:
            with tls.wrap_socket(c.nodes[0].connect(), server_hostname="127.0.0.1") as s:
                s.sendall(encode("AUTH", token) + encode(*words))
                f = s.makefile("rb")
                decode(f)
                answer = decode(f)
            if answer not in ("TRYAGAIN", "UNKNOWN", "NOAUTH"):
                return answer
        except OSError:
            pass
        time.sleep(0.2)


def numbers_of(node):
    """Returns every number in a node's label but the salt. That is more than any redirect tells."""
    label = open(f"{node.data}/IDENTITY", errors="replace").read()
    named = {name: int(n) for name, n in re.findall(r'"(\w+)": ?(\d+)', label)}
    require("Disk" in named and "Cluster" in named, f"set-up: the label has only {list(named)}")
    return [n for name, n in named.items() if "Salt" not in name]


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def empty_batch(disk, segment):
    header = struct.pack("<QQI", (disk ^ segment * 0x9E3779B97F4A7C15) % 2**64, 0, 24)
    return header + struct.pack("<I", crc32c(header))


intruder, shop = mint("intruder", "junk/"), mint("shop", "k")
require(ask(intruder, "SET", "junk/x", 1) == "OK" and ask(intruder, "SET", "k00/x", 1) == "NOPERM", "the token is not limited as it should be")
disks = {0, *(disk for n in c.nodes for disk in numbers_of(n))}
value = b"".join(empty_batch(disk, segment) for disk in disks for segment in range(1, 100)).ljust(1_000_000, b".")
for i in range(200):
    require(ask(intruder, "SET", "junk/x", value) == "OK", "cannot write values")
recycled = lambda: not any(glob.glob(f"{n.data}/log/000000000[12].log") for n in c.nodes)
require(soon(80, recycled), "no segment was recycled")

sold = [f"{k}/stock" for k in c.keys]
for key in sold:
    require(ask(shop, "STOCK.ADD", key, 7, "delivery") == 7, "the shop cannot write")
for n in c.nodes:
    n.process.terminate()
for n in c.nodes:
    n.process.wait()
for n in c.nodes:
    n.start()
well = c.healthy()
aside = sum(bool(glob.glob(f"{n.data}/aside/log-*")) for n in c.nodes)
if not well:
    c.run("recover", "--yes")
    c.healthy()
counts = [ask(shop, "STOCK.GET", key) for key in sold]
figure = (f"{aside} of 3 nodes set an intact log aside; the cluster " + ("served" if well else "did not serve for 60 s, and after larch recover") +
          f" {counts.count([0, 0])} of {len(sold)} acknowledged writes were gone and {counts.count(None)} unreadable")
require(well and not aside and counts == [[7, 0]] * len(sold), figure)
print(figure)
