#!/usr/bin/env python3
"""Runs `larch bench --local`, and says what the disk did in the seconds whose writes were slow.

    compare/spells.py BINARY FOLDER [flags of larch bench]

The cluster lies in FOLDER/shop. The script leaves there report.json, timeline.csv, slow.jsonl (the slow entries and
syncs of every node) and disk.csv (the counters of the folder's device, ten times a second).
"""

import csv
import json
import os
import statistics
import subprocess
import sys
import time
import urllib.request
from datetime import datetime
from pathlib import Path
from typing import Any

# These are places in a device's stat file. A sector has 512 bytes.
COUNTERS = {"read_sectors": 2, "writes": 4, "written_sectors": 6, "busy_ms": 9, "discards": 11,
            "discarded_sectors": 13, "flushes": 15}
SAMPLE_SECONDS = 0.1
GOAL_MS = 20
Json = dict[str, Any]

Sample = dict[str, float]


def sample(folder: Path) -> Sample:
    """Returns the counters of a folder's device, and the time that the VM's host has taken from all cores."""
    device = folder.stat().st_dev
    stat = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    with open("/proc/stat") as cpus:
        stolen_ms = 10 * int(cpus.readline().split()[8])
    return {"at": time.time(), "stolen_ms": stolen_ms} | {name: int(stat[i]) for name, i in COUNTERS.items()}


def slow_records(shop: Path) -> set[str]:
    """Returns what the nodes that answer have kept of slow entries and syncs, as lines of JSON."""
    lines = set()
    try:
        for node in json.loads((shop / "cluster.json").read_text())["nodes"]:
            with urllib.request.urlopen(f"http://{node['http']}/debug/slow", timeout=1) as reply:
                lines |= {f'{{"node":{node["id"]},{line[1:].decode()}' for line in reply if b'"command"' not in line}
    except (OSError, ValueError):
        pass  # the cluster is starting or stopping
    return lines


def growth(samples: list[Sample], began: float, ended: float) -> Sample:
    """Returns by how much each counter grew in a second, between two times."""
    within = [s for s in samples if began <= s["at"] <= ended]
    first, last = within[0], within[-1]
    return {name: (last[name] - first[name]) / (last["at"] - first["at"]) for name in first}


def describe(rates: Sample) -> str:
    return (f"MB/s written {rates['written_sectors'] * 512e-6:.0f} discarded {rates['discarded_sectors'] * 512e-6:.0f} "
            f"read {rates['read_sectors'] * 512e-6:.0f}, flushes/s {rates['flushes']:.0f}, "
            f"busy {rates['busy_ms'] / 10:.0f}%, cores stolen {rates['stolen_ms'] / 1000:.2f}")


def summarize(trial: Json, seconds: list[dict[str, str]], samples: list[Sample], slow: list[Json]) -> None:
    began = datetime.fromisoformat(trial["began"]).timestamp()
    cost, rates = trial["cost"], growth(samples, began, began + trial["seconds"])
    carts = trial["traffic"]["carts_per_second"] * cost["servers"]
    p99s = [float(second["write_p99_ms"]) for second in seconds]
    syncs = [(datetime.fromisoformat(r["ended"]).timestamp() - began, r["ms"]) for r in slow if r["kind"] == "sync"]
    syncs = [(at, ms) for at, ms in syncs if 0 <= at < trial["seconds"]]
    print(f"{trial['rate']} carts/s, held {trial['held']}: p99 of reads {trial['reads']['p99_ms']} and writes "
          f"{trial['writes']['p99_ms']} ms; the usual second's {statistics.median(p99s):.1f}; "
          f"{sum(p99 > GOAL_MS for p99 in p99s)} seconds of {len(p99s)} and {len(syncs)} syncs over {GOAL_MS} ms")
    print(f"  a cart and replica: {cost['server_cores'] / carts * 1e6:.1f} µs, "
          f"{cost.get('written_bytes_per_cart', 0):.0f} bytes by the report and "
          f"{rates['written_sectors'] * 512 / carts:.0f} by the device; "
          f"mean sync {cost['nodes']['log_sync_mean_ms']:.2f} ms")
    print(f"  {describe(rates)}")
    for second in sorted(sorted(range(len(p99s)), key=p99s.__getitem__)[-5:]):
        if p99s[second] > GOAL_MS:
            slowest_sync = max((ms for at, ms in syncs if int(at) == second), default=0)
            print(f"  {second}s: reads {float(seconds[second]['read_p99_ms']):.0f} writes {p99s[second]:.0f} "
                  f"sync {slowest_sync:.0f}; {describe(growth(samples, began + second, began + second + 1))}")


def main() -> int:
    binary, folder, flags = sys.argv[1], Path(sys.argv[2]), sys.argv[3:]
    folder.mkdir(parents=True, exist_ok=True)
    samples: list[Sample] = []
    slow: set[str] = set()
    with open(folder / "report.json", "w") as report:
        bench = subprocess.Popen([binary, "bench", "--local", "--dir", folder / "shop", "--json",
                                  "--timeline", folder / "timeline.csv", *flags], stdout=report)
        while bench.poll() is None:
            samples.append(sample(folder))
            if len(samples) % 20 == 0:
                slow |= slow_records(folder / "shop")
            time.sleep(SAMPLE_SECONDS)
    (folder / "slow.jsonl").write_text("".join(sorted(slow)))
    with open(folder / "disk.csv", "w") as out:
        writer = csv.DictWriter(out, list(samples[0]))
        writer.writeheader()
        writer.writerows(samples)
    with open(folder / "timeline.csv") as timeline:
        seconds = list(csv.DictReader(timeline))
    report = json.loads((folder / "report.json").read_text())
    for number, trial in enumerate(report["trials"], 1):
        summarize(trial, [s for s in seconds if s["trial"] == str(number)], samples, [json.loads(r) for r in slow])
    print(f"{report['ledger']['wrong']} of {report['ledger']['answers_checked']} answers were wrong")
    return bench.returncode


if __name__ == "__main__":
    sys.exit(main())
