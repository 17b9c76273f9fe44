#!/usr/bin/env python3
"""A stock-take is imported over ten keys that have plain values, so that those early rows are refused. The
importer is killed after it has passed them, and is run again at once. One of the two runs must name those rows, and the second must not end in
success, or the operator believes that every count was set."""
import sys
sys.dont_write_bytecode = True
from lab import *

ROWS = 1_500_000
cluster = Cluster(port=int(os.environ.get("PORT", 26440)))
door = cluster.nodes[0]
keys = [f"shop/{i:07}" for i in range(ROWS)]
plain = keys[:10]
require(all(door.ask("SET", k, "note") == "OK" for k in plain), "set-up: no values")
path = f"{root}/counts.csv"
with open(path, "w") as f:
    f.writelines(k + ",10\n" for k in keys)
command = [larch, "import", path, "--ranges", "1", "--addr", cluster.addrs()]


def progress():
    records = door.ask("RANGE", "~larch/import/", "~larch/import0")
    return json.loads(records[0][1]) if isinstance(records, list) and records else {"done": 0}


first = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
processes.append(first)
end = time.time() + 60
while progress()["done"] < 1 and time.time() < end:
    pass
first.kill()
said = first.communicate()[0]
require(first.returncode == -signal.SIGKILL and 0 < progress()["done"] < progress()["blocks"], "set-up: the import was not caught part-way")

second = subprocess.run(command, capture_output=True, text=True)
said += second.stdout + second.stderr
require(door.ask("STOCK.GET", keys[-1]) == [10, 0], f"set-up: the second run did not finish: {said}")
unset = [k for k in plain if door.ask("GET", k) == b"note"]
require(len(unset) == 10, "set-up: the rows were not refused")
named = sum(k in said for k in unset)
require(named == 10 and second.returncode, f"10 rows were refused and keep their old values; the two runs named {named} of them, and the second exited with {second.returncode}")
print("the refused rows were reported")
