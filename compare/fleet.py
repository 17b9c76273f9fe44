#!/usr/bin/env python3
"""Records where the time of a fleet's machines goes, and sums that up. fleet.sh runs the recording.

RESULTS is a folder that has each machine's results in a folder of the machine's name. Times are in Unix seconds.
"""

import argparse
import contextlib
import http.client
import itertools
import json
import math
import re
import shutil
import ssl
import statistics
import time
import urllib.request
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

PERIOD_SECONDS = 2
TICKS_PER_SECOND = 100
MEASURED_PROGRAMS = ("larch", "floor")

# A sample has each counter's value at one time. A counter that a machine lacks reads as zero.
Sample = defaultdict[str, float]


def machine_counters(folder: str) -> dict[str, float]:
    cpu = Path("/proc/stat").read_text().split()[1:9]
    names = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
    counters: dict[str, float] = {f"cpu.{name}": int(ticks) for name, ticks in zip(names, cpu, strict=True)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        device, *counts = line.replace(":", " ").split()
        counters[f"bytes.{device}"], counters[f"packets.{device}"] = int(counts[8]), int(counts[9])
    paging = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
    counters["disk.read_kib"], counters["disk.written_kib"] = int(paging["pgpgin"]), int(paging["pgpgout"])
    counters["disk.free"] = shutil.disk_usage(folder).free
    tcp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:")]
    counters["tcp.resent"] = int(dict(zip(*tcp, strict=True))["RetransSegs"])
    return counters


def process_ticks() -> Iterator[tuple[str, tuple[int, int]]]:
    """Yields the id, and the ticks in user mode and in the kernel, of each process that is measured."""
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):  # it has ended
            head, _, tail = path.read_text().rpartition(")")
            pid, _, program = head.partition(" (")
            if program in MEASURED_PROGRAMS:
                user, system = tail.split()[11:13]
                yield pid, (int(user), int(system))


def node_metrics(url: str, tls: ssl.SSLContext | None) -> dict[str, float]:
    try:
        with urllib.request.urlopen(url, context=tls, timeout=1) as reply:
            lines = reply.read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return {}  # the node is down or frozen
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(("larch_", "process_")) and "_bucket" not in line)
    return {re.sub(r'\w+=|["}]|^larch_', "", name).replace("{", "."): float(value) for name, value in pairs}


def watch(args: argparse.Namespace) -> None:
    """Prints a line of JSON for each period, with the counters that have changed."""
    tls = None
    if args.metrics:
        tls = ssl.create_default_context(cafile=args.certs / "ca.crt")
        tls.load_cert_chain(args.certs / "admin.crt", args.certs / "admin.key")
    printed: dict[str, float] = {}
    processes: dict[str, tuple[int, int]] = {}  # ended processes stay, so that the sums never fall
    while True:
        time.sleep(-time.time() % PERIOD_SECONDS)
        now = {"time": round(time.time(), 2), **machine_counters(args.folder)}
        processes.update(process_ticks())
        now["own.user"] = sum(user for user, _ in processes.values())
        now["own.system"] = sum(system for _, system in processes.values())
        if args.metrics:
            now.update(node_metrics(args.metrics, tls))
        print(json.dumps({k: v for k, v in now.items() if printed.get(k) != v}, separators=(",", ":")), flush=True)
        printed.update(now)


def read_samples(results: Path, start: float, end: float) -> dict[str, list[Sample]]:
    """Returns each machine's samples between two times, for those that have two or more."""
    machines = {}
    for path in sorted(results.glob("*/counters")):
        sample: Sample = defaultdict(float)
        samples = []
        for line in path.read_text().split("\n")[:-1]:
            sample = sample | json.loads(line)
            if start <= sample["time"] <= end + 0.5:
                samples.append(sample)
        if len(samples) > 1:
            machines[path.parent.name] = samples
    return machines


def growth(samples: list[Sample], name: str) -> list[float]:
    """Returns how far a counter had gone at each sample. A counter that falls was restarted from zero."""
    grown = [0.0]
    for before, after in itertools.pairwise(samples):
        grown.append(grown[-1] + after[name] - (before[name] if after[name] >= before[name] else 0))
    return grown


def figures(samples: list[Sample]) -> dict[str, float]:
    seconds, last = samples[-1]["time"] - samples[0]["time"], samples[-1]

    def rate(*names: str) -> float:
        return sum(growth(samples, name)[-1] for name in names) / seconds

    def cores(*names: str) -> float:
        return rate(*names) / TICKS_PER_SECOND

    def named(prefix: str) -> list[str]:
        return [name for name in last if name.startswith(prefix)]

    busy = cores("cpu.user", "cpu.nice", "cpu.system", "cpu.irq", "cpu.softirq")
    found = {
        "cores: computing": cores("own.user"),
        "cores: its system calls": cores("own.system"),
        "cores: the rest of the machine": busy - cores("own.user", "own.system"),
        "cores: waiting for the disk": cores("cpu.iowait"),
        "cores: stolen": cores("cpu.steal"),
        "cores: idle": cores("cpu.idle"),
        "disk: MiB/s read": rate("disk.read_kib") / 1024,
        "disk: MiB/s written": rate("disk.written_kib") / 1024,
        "disk: GB free": last["disk.free"] / 1e9,
        "TCP segments resent/s": rate("tcp.resent"),
    }
    found |= {f"{name}/s sent": rate(name) for name in named("packets.") + named("bytes.")}
    found |= {f"{name}/s": rate(name) for name in named("commands_") + named("refusals_") + named("lookups_")}
    found |= {f"{name}/s": rate(name) for name in ("peer_messages_total.sent", "disk_reads_total")}
    found |= {name: growth(samples, name)[-1] for name in named("events_total.")}
    for count in named("stage_seconds_count."):
        if rate(count) > 0:
            found[f"mean ms: {count.split('.')[1]}"] = 1000 * rate(count.replace("_count", "_sum")) / rate(count)
    gauges = ("replicas", "leaders", "peer_connections", "process_open_fds", "state_bytes", "log_bytes", "carts_open")
    return found | {name: last[name] for name in (*gauges, "process_resident_memory_bytes")}


def table(args: argparse.Namespace) -> None:
    """Prints each figure's mean over the servers and over the generators, and the machines at either end."""
    machines = read_samples(args.results, args.start, args.end)
    for title, is_server in (("servers", True), ("generators", False)):
        group = {
            name: figures(samples) for name, samples in machines.items() if bool(samples[-1]["replicas"]) == is_server
        }
        print(f"{len(group)} {title}: mean, least, most")
        for figure in dict.fromkeys(figure for found in group.values() for figure in found):
            values = sorted((found.get(figure, 0), name) for name, found in group.items())
            if values[-1][0] != 0:
                ends = "".join(f"{value:16,.2f} {name:8}" for value, name in (values[0], values[-1]))
                print(f"  {figure:44}{statistics.mean(value for value, _ in values):18,.2f}{ends}")


def finish(args: argparse.Namespace) -> None:
    """Prints when half, 90% and all of the machines had done 99% of their growth of a counter."""
    ends = []
    for name, samples in read_samples(args.results, args.start, args.end).items():
        grown = growth(samples, args.counter)
        if grown[-1] > 0:
            done = next(i for i, amount in enumerate(grown) if amount >= 0.99 * grown[-1])
            ends.append((round(samples[done]["time"] - args.start), name, grown[-1]))
    ends.sort()
    for share in (0.5, 0.9, 1) if ends else ():
        seconds, name, amount = ends[math.ceil(share * len(ends)) - 1]
        print(f"{share:.0%} of {len(ends)} after {seconds} s: {name}, with {amount:,.0f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    verbs = parser.add_subparsers(required=True)
    for run in (watch, table, finish):
        verb = verbs.add_parser(run.__name__, help=str(run.__doc__).replace("%", "%%"))
        verb.set_defaults(run=run)
        if run is watch:
            verb.add_argument("folder", help="one on the node's disk")
            verb.add_argument("--metrics", help="the node's URL")
            verb.add_argument("--certs", type=Path, help="an admin's folder")
            continue
        verb.add_argument("results", type=Path)
        verb.add_argument("start", type=float)
        verb.add_argument("end", type=float)
        if run is finish:
            verb.add_argument("counter", help="such as events_total.snapshot-ingested")
    args = parser.parse_args()
    args.run(args)


if __name__ == "__main__":
    main()
