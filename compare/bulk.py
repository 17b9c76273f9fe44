#!/usr/bin/env python3
"""Times the bulk work of one build of Larch: import, export, backup, a node's rebuild, restore and a stock-take.

Three nodes of four cores each run on this machine, and the tools take the other cores. A build that has rules keeps
each store together. The restored cluster must export the very file that was imported. The last line
has the seconds that each step took.
"""

import argparse
import filecmp
import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

NODES = 3
BLOCK_ROWS = 100_000


def write_catalogue(path: Path, stores: int, products: int, seed: int) -> None:
    """Writes a sorted file whose keys depend only on its size, and whose counts depend on the seed."""
    keys, counts = random.Random(0), random.Random(seed)
    block = "".join(
        f"larchmont/store/SSSS/gtin/BBBB{i * 100_000 + keys.randrange(100_000):010},{counts.randrange(1000)}\n"
        for i in range(BLOCK_ROWS)
    ).encode()
    with open(path, "wb") as out:
        out.write(b"key,on_hand\n")
        for store in range(stores):
            for first in range(products // BLOCK_ROWS):
                out.write(block.replace(b"SSSS/gtin/BBBB", b"%04d/gtin/%04d" % (store, first)))


def folder_bytes(path: Path) -> int:
    return sum(f.stat().st_size for f in path.rglob("*") if f.is_file())


class Cluster:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder = args, folder
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.cores = sorted(os.sched_getaffinity(0))
        self.addrs = ",".join(self.addr(n, 0) for n in range(NODES))

    def addr(self, node: int, port: int) -> str:
        return f"127.0.0.1:{self.args.base_port + 3 * node + port}"

    def pinned(self, cores: Sequence[int]) -> list[str]:
        return ["taskset", "-c", ",".join(map(str, cores or self.cores)), self.args.larch]

    def start(self, node: int) -> None:
        each = self.args.cores
        command = [
            *self.pinned(self.cores[each * node : each * (node + 1)]),
            *f"start --data {self.folder}/node{node} --marks {self.folder}/marks --join {self.addrs}".split(),
            *f"--listen {self.addr(node, 0)} --resp {self.addr(node, 1)} --http {self.addr(node, 2)}".split(),
            *f"--memory {self.args.memory} --cores {each}".split(),
        ]
        with open(self.folder / f"node{node}.log", "ab") as log:
            self.nodes[node] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, node: int) -> None:
        process = self.nodes.pop(node)
        process.kill()
        process.wait()

    def run(self, *words: str | Path, check: bool = True) -> subprocess.CompletedProcess[str]:
        command = [*self.pinned(self.cores[NODES * self.args.cores :]), *map(str, words), "--addr", self.addrs]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if check and done.returncode:
            raise SystemExit(f"larch {words[0]}: {done.stdout[-500:]}{done.stderr[-1000:]}")
        return done

    def await_health(self) -> None:
        self.run("status", "--wait", "10m")

    def cpu_seconds(self) -> float:
        fields = [Path(f"/proc/{p.pid}/stat").read_text().split() for p in self.nodes.values()]
        return sum(int(f[13]) + int(f[14]) for f in fields) / os.sysconf("SC_CLK_TCK")

    def settle(self) -> None:
        """Waits for the merges that follow bulk work, so that they do not count against the next step."""
        self.await_health()
        while True:
            before = self.cpu_seconds()
            time.sleep(0.5)
            if self.cpu_seconds() - before < 0.25:
                os.sync()
                return

    def rebuild(self, node: int) -> None:
        """Starts a node with an empty disk, and waits until all its replicas are back."""
        self.start(node)
        while not (self.folder / f"node{node}" / "state").exists():
            time.sleep(0.05)
        self.await_health()


@contextmanager
def new_cluster(args: argparse.Namespace, folder: Path) -> Iterator[Cluster]:
    folder.mkdir()
    cluster = Cluster(args, folder)
    try:
        for node in range(NODES):
            cluster.start(node)
        cluster.run("init")
        cluster.await_health()
        yield cluster
    finally:
        for node in list(cluster.nodes):
            cluster.kill(node)
        shutil.rmtree(folder)


def measure(args: argparse.Namespace, work: Path) -> dict[str, float]:
    first, second = args.files / "first.csv", args.files / "second.csv"
    exported, backup = work / "exported.csv", work / "backup"
    for seed, path in enumerate([first] if args.short else [first, second]):
        if not path.exists():
            write_catalogue(path, args.stores, args.products, seed)
    results: dict[str, float] = {}

    @contextmanager
    def timed(step: str, cluster: Cluster) -> Iterator[None]:
        cluster.settle()
        began, cpu = time.monotonic(), cluster.cpu_seconds()
        yield
        results[step] = round(time.monotonic() - began, 1)
        print(f"{step}: {results[step]} s; the nodes took {cluster.cpu_seconds() - cpu:.0f} CPU-seconds", flush=True)

    def rebuild(step: str, cluster: Cluster) -> None:
        cluster.settle()
        folder = cluster.folder / f"node{NODES - 1}"
        cluster.kill(NODES - 1)
        shutil.rmtree(folder)
        began = time.monotonic()
        cluster.rebuild(NODES - 1)
        results[step], results[step + "_mb"] = round(time.monotonic() - began, 1), folder_bytes(folder / "state") >> 20

    with new_cluster(args, work / "original") as cluster:
        if not args.no_rule and cluster.run("rule", "--help", check=False).stdout.startswith("Usage: larch rule"):
            cluster.run("rule", "set", "larchmont/store/*/", "--together")
        with timed("import", cluster):
            cluster.run("import", first)
        with timed("backup", cluster):
            cluster.run("backup", backup)
        results["backup_mb"] = folder_bytes(backup) >> 20
        rebuild("rebuild", cluster)
    if args.short:
        return results
    with new_cluster(args, work / "restored") as cluster:
        with timed("restore", cluster):
            cluster.run("restore", backup)
        with timed("export", cluster):
            cluster.run("export", exported)
        if not filecmp.cmp(exported, first, shallow=False):
            raise SystemExit("the export differs from the file that was imported")
        exported.unlink()
        with timed("stock_take", cluster):
            cluster.run("import", second)
        rebuild("rebuild_with_history", cluster)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("larch", help="the binary")
    parser.add_argument("--dir", type=Path, default=Path("out/bulk"), help="for the nodes; it must not exist")
    parser.add_argument("--files", type=Path, help="a folder that keeps the CSV files between runs of the same size")
    parser.add_argument("--stores", type=int, default=4)
    parser.add_argument("--products", type=int, default=10_000_000, help="in each store")
    parser.add_argument("--cores", type=int, default=4, help="of each node")
    parser.add_argument("--memory", default="4GiB", help="of each node")
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--no-rule", action="store_true")
    parser.add_argument("--short", action="store_true", help="end before the restore")
    args = parser.parse_args()
    args.dir.mkdir(parents=True)
    args.files = args.files or args.dir
    args.files.mkdir(exist_ok=True)
    try:
        print(json.dumps(measure(args, args.dir.resolve())))
    finally:
        shutil.rmtree(args.dir)


if __name__ == "__main__":
    main()
