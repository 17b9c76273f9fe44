#!/usr/bin/env python3
"""Prints the tables of a fleet's run in Markdown: where the time went, and what callers saw.

It unpacks the archives that `fleet.sh pack` made. Phases and events are those that `begin` and `mark` recorded.
"""

import argparse
import itertools
import json
import math
import re
import statistics
import subprocess
import tarfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, NamedTuple

import fleet

Json = dict[str, Any]
CORES = ("computing", "its system calls", "the rest of the machine", "waiting for the disk", "stolen", "idle")
# The steps of larch bench that are phases of their own, by the word that begins their lines of progress.
BENCH_STEPS = ("filling", "releasing", "auditing")
AFTERMATH_SECONDS = 60


class Span(NamedTuple):
    name: str
    start: float
    end: float


@dataclass
class Phase:
    span: Span
    parts: str  # what the finishing times are of
    finished: list[tuple[float, str]]  # the time at which each part finished and its name, in order of time

    def finished_by(self, share: float) -> float:
        return self.finished[math.ceil(share * len(self.finished)) - 1][0]


def print_table(title: str, rows: Sequence[dict[str, Any]]) -> None:
    columns = list(dict.fromkeys(column for row in rows for column in row))
    if rows:
        print(f"\n## {title}\n\n| {' | '.join(columns)} |\n|{'---|' * len(columns)}")
    for row in rows:
        print(f"| {' | '.join(cell(row.get(column, '')) for column in columns)} |")


def cell(value: Any) -> str:
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 100 or value.is_integer() else f"{value:.3g}"
    return f"{value:,}" if isinstance(value, int) else value


def median(values: Iterable[float]) -> float:
    return float(statistics.median(list(values) or [0]))


def began(trial: Json) -> float:
    return datetime.fromisoformat(trial["began"]).timestamp()


class Run:
    """All machines' results."""

    def __init__(self, results: Path) -> None:
        self.results = results
        self.samples = fleet.read_samples(results, 0, math.inf)
        self.servers = [name for name in self.samples if (results / name / "node.log").exists()]
        self.generators = [name for name in self.samples if name not in self.servers]
        # By the kind of mark and its name, the times on each machine.
        self.marks: dict[tuple[str, str], dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        for path in results.glob("*/marks"):
            for time, kind, name in (line.split(" ", 2) for line in path.read_text().splitlines()):
                self.marks[kind, name][path.parent.name].append(float(time))

    def between(self, machines: list[str], span: Span) -> dict[str, list[fleet.Sample]]:
        found = {
            name: [s for s in self.samples[name] if span.start <= s["time"] <= span.end + 0.5] for name in machines
        }
        return {name: samples for name, samples in found.items() if len(samples) > 1}

    def figures(self, machines: list[str], span: Span) -> dict[str, defaultdict[str, float]]:
        return {name: defaultdict(float, fleet.figures(s)) for name, s in self.between(machines, span).items()}

    def log(self, phase: str) -> list[tuple[float, str, str]]:
        """Returns the time, the machine and the text of each line that a phase printed."""
        paths = self.results.glob(f"*/{phase}.log")
        lines = ((path.parent.name, *line.split(" ", 1)) for path in paths for line in path.read_text().splitlines())
        return sorted((float(time), machine, "".join(text)) for machine, time, *text in lines if time.isdigit())

    def reports(self, name: str) -> list[Json]:
        return [json.loads(p.read_text()) for p in sorted(self.results.glob(f"*/{name}.json")) if p.stat().st_size]

    def spans(self) -> list[Span]:
        """Returns the phases that were begun. One that never ended lasts until the last sample."""
        last = max(samples[-1]["time"] for samples in self.samples.values())
        spans = []
        for (kind, name), starts in list(self.marks.items()):
            if kind == "begin":
                ends = [max(self.marks["end", name].get(machine, [last])) for machine in starts]
                spans.append(Span(name, min(map(min, starts.values())), max(ends)))
        return sorted(spans, key=lambda span: span.start)

    def growth_ends(self, span: Span, counter: str) -> list[tuple[float, str]]:
        """Returns when each server had done 99% of its growth of a counter."""
        ends = []
        for name, samples in self.between(self.servers, span._replace(end=span.end + fleet.PERIOD_SECONDS)).items():
            if (grown := fleet.growth(samples, counter))[-1] > 0:
                ends.append(
                    (next(s["time"] for s, g in zip(samples, grown, strict=True) if g >= 0.99 * grown[-1]), name)
                )
        return ends

    def first_zeros(self, span: Span, gauge: str) -> list[tuple[float, str]]:
        """Returns when a gauge was first zero, on each server on which it had not been."""
        ends = []
        for name, samples in self.between(self.servers, span._replace(start=span.start - 2, end=math.inf)).items():
            if samples[0][gauge] > 0:
                ends.append((next((s for s in samples if s[gauge] == 0), samples[-1])["time"], name))
        return ends

    def phases(self) -> list[Phase]:
        phases = []
        for span in self.spans():
            parts, ends = "machines", [(max(times), name) for name, times in self.marks["end", span.name].items()]
            if span.name == "load":
                parts, ends = "leaders", self.growth_ends(span, "commands_total.write")
            elif span.name.startswith("rebuild"):
                if moved := self.progress(span, r"([\d,]+) of ([\d,]+) replicas moved"):
                    phases.append(Phase(span, "replicas", moved))
                parts, ends = "receivers", self.growth_ends(span, "events_total.snapshot-ingested")
            elif span.name.startswith("catch-up"):
                parts, ends = "leaders", self.first_zeros(span, "ranges_under_replicated")
            elif span.name.startswith("verify"):
                parts, ends = "ranges", self.progress(span, r"compared ([\d,]+) of ([\d,]+)")
            if span.name.startswith("trade"):
                phases += self.bench_steps(span)
            elif not self.reports(span.name):
                phases.append(Phase(span, parts, sorted(ends) or [(span.end, "")]))
        return sorted(phases, key=lambda phase: phase.span.start)

    def progress(self, span: Span, pattern: str) -> list[tuple[float, str]]:
        """Returns when each part was done, by the phase's lines that say how many of how many are."""
        ends: list[tuple[float, str]] = []
        parts = 0
        for time, _, text in self.log(span.name):
            if found := re.search(pattern, text):
                done, parts = (int(number.replace(",", "")) for number in found.groups())
                ends += [(time, "")] * (done - len(ends))
        return ends + [(span.end, "")] * (parts - len(ends))

    def bench_steps(self, trade: Span) -> list[Phase]:
        """Each step begins, on a generator, when it has printed the last line of what came before."""
        starts: dict[str, dict[str, float]] = defaultdict(dict)
        ends: dict[str, dict[str, float]] = defaultdict(dict)
        previous: dict[str, float] = {}
        for time, machine, text in self.log(trade.name):
            step = text.partition(":")[0]
            starts[step].setdefault(machine, previous.get(machine, trade.start))
            ends[step][machine] = previous[machine] = time
        return [
            Phase(
                Span(step, min(starts[step].values()), max(ends[step].values())),
                "generators",
                sorted((time, machine) for machine, time in ends[step].items()),
            )
            for step in BENCH_STEPS
            if ends[step]
        ]


def mean_cores(figures: dict[str, defaultdict[str, float]]) -> dict[str, float]:
    if not figures:
        return {}
    return {name.capitalize(): statistics.fmean(f[f"cores: {name}"] for f in figures.values()) for name in CORES}


def total(figures: dict[str, defaultdict[str, float]], prefix: str) -> float:
    return float(sum(value for f in figures.values() for name, value in f.items() if name.startswith(prefix)))


def own_cores(figures: defaultdict[str, float]) -> float:
    return figures["cores: computing"] + figures["cores: its system calls"]


def print_phases(run: Run) -> None:
    rows, stragglers = [], []
    for phase in run.phases():
        span, ninety = phase.span, phase.finished_by(0.9)
        whole = run.figures(run.servers, span)
        used = sum(map(own_cores, whole.values()))
        usable = used + total(whole, "cores: idle") + total(whole, "cores: waiting for the disk")
        times = "; ".join(f"{phase.finished_by(share) - span.start:.0f}" for share in (0.5, 0.9, 1))
        rows.append(
            {
                "Phase": span.name,
                "Seconds": round(span.end - span.start),
                "With no core idle": round((span.end - span.start) * used / usable) if usable else "",
                "Half; 90%; last": f"{times} ({len(phase.finished):,} {phase.parts})",
                **mean_cores(run.figures(run.servers, span._replace(end=ninety))),
                "Snapshots": total(whole, "events_total.snapshot-ingested"),
                "Least GB free": min((f["disk: GB free"] for f in whole.values()), default=""),
            }
        )
        tail = run.figures(run.servers + run.generators, span._replace(start=ninety))
        if in_tail := {name: f for name, f in tail.items() if name in run.servers}:
            rows.append({"Phase": "Its tail", "Seconds": round(span.end - ninety), **mean_cores(in_tail)})
        busiest = sorted(in_tail, key=lambda name: own_cores(tail[name]))[-1:]
        for name in dict.fromkeys([name for _, name in phase.finished[-2:] if name in tail] + busiest):
            f = run.figures([name], span)[name]
            stragglers.append(
                {
                    "Phase": span.name,
                    "Machine": name + (", the tail's busiest" if name in busiest else ""),
                    **mean_cores({name: f}),
                    "Larch's cores in the tail": own_cores(tail[name]),
                    "Its work, in means": own_cores(f) * len(whole) / used if name in whole and used else "",
                    "Snapshots": f["events_total.snapshot-ingested"],
                }
            )
    print_table("Phases, with the mean server's cores up to the 90%", rows)
    print_table("The last machines, with their cores over the whole phase", stragglers)


def callers_row(run: Run, reports: list[Json], span: Span) -> dict[str, Any]:
    """Sums up the generators' seconds within a span. A command counts in the second of its answer."""
    by_layout: dict[str, list[Json]] = defaultdict(list)
    for report in reports:
        for trial in report["trials"]:
            start, last = began(trial), trial["seconds"] - 1
            by_layout[report["shop"]["note"]] += [
                s for s in trial.get("timeline", []) if span.start <= start + min(s["at"], last) + 0.5 < span.end
            ]
    sums: Counter[str] = Counter()
    for s in itertools.chain(*by_layout.values()):
        sums.update({name: s.get(name, 0) for name in ("carts", "unsent", "late_expiries", "timeouts")})
        sums["commands"] += s["reads"]["count"] + s["writes"]["count"] + s["unanswered"]
        sums["refused"] += s["refusals"]["count"]
        sums["given up"] += given_up(s)
    row = {
        "When": span.name,
        "Seconds": round(span.end - span.start),
        "Carts/s": round(sums["carts"] / (span.end - span.start)),
        "Commands": sums["commands"],
        "Given up": sums["given up"],
        "Unsent": sums["unsent"],
        "Both, in 10,000": 1e4 * (sums["given up"] + sums["unsent"]) / max(1, sums["commands"]),
        "Attempts refused": sums["refused"],
        "Timed out": sums["timeouts"],
        "Late expiries": sums["late_expiries"],
    }
    for layout, seconds in sorted(by_layout.items()):
        p50, p99 = (median(s["writes"][share] for s in seconds) for share in ("p50_ms", "p99_ms"))
        row[f"{layout.capitalize()}: writes' p50 / p99; given up"] = (
            f"{p50:.0f} / {p99:.0f}; {sum(map(given_up, seconds)):,}"
        )
    lag = median(s["generator_lag"]["p99_ms"] for s in itertools.chain(*by_layout.values()))
    idle = [f["cores: idle"] for f in run.figures(run.generators, span).values()]
    return row | {"Generators' lag, ms": lag, "Least idle generator's cores": min(idle, default="")}


def given_up(second: Json) -> int:
    return int(second["unanswered"] - second["unsent"] + second.get("overdue", 0))


def servers_row(run: Run, span: Span) -> dict[str, Any]:
    figures = {name: f for name, f in run.figures(run.servers, span).items() if f["peer_messages_total.sent/s"]}
    if not figures:
        return {"When": span.name}
    served = [total({name: f}, "commands_total") for name, f in figures.items()]
    transfers = Counter[str]()
    for f in figures.values():
        transfers.update({name.rpartition("-")[2]: round(n) for name, n in f.items() if "transfer-for-" in name})
    waits = (
        statistics.fmean(f[f"mean ms: {stage}"] for f in figures.values()) for stage in ("queue", "replicate", "apply")
    )
    return {
        "When": span.name,
        **mean_cores(figures),
        "Most stolen": max(f["cores: stolen"] for f in figures.values()),
        "Least idle": min(f["cores: idle"] for f in figures.values()),
        "Most commands, in means": max(served) / max(1, statistics.fmean(served)),
        "Queue; replication; applying, ms": "; ".join(f"{wait:.1f}" for wait in waits),
        "Refused for load": round(total(figures, "refusals_total.overloaded") * (span.end - span.start)),
        "Leaderships won": total(figures, "events_total.elected"),
        "Transfers": ", ".join(f"{n:,} {cause}" for cause, n in transfers.most_common() if n) or "0",
        "Replicas split": total(figures, "events_total.split-committed"),
        "Snapshots": total(figures, "events_total.snapshot-ingested"),
        "Least GB free": min(f["disk: GB free"] for f in figures.values()),
        "Most GB resident": max(f["process_resident_memory_bytes"] for f in figures.values()) / 1e9,
    }


def stages_of_trade(run: Run, trials: list[Json]) -> list[Span]:
    """Cuts the trade at each event, and a minute after each."""
    start = median(map(began, trials))
    end = start + trials[0]["seconds"]
    events = {0.0: "the trade begins"} | {s["at"]: s["name"].partition(":")[0] for s in trials[0].get("stages", [])}
    events = {start + at: name for at, name in events.items()}
    for (kind, name), times in run.marks.items():
        label = {"event": name, "begin": f"{name} begins", "end": f"{name} has ended"}[kind]
        events |= {
            t: label for t in itertools.chain(*times.values()) if not name.startswith("trade") and start < t < end
        }
    spans = []
    for at, until in itertools.pairwise([*sorted(events), end]):
        if until - at < 1.5 * AFTERMATH_SECONDS:
            spans.append(Span(events[at], at, until))
        else:
            spans += [
                Span(events[at], at, at + AFTERMATH_SECONDS),
                Span("... and later", at + AFTERMATH_SECONDS, until),
            ]
    return [*spans, Span("**All**", start, end)]


def print_traffic(run: Run, name: str, larch: str) -> None:
    reports = [report for report in run.reports(name) if report["trials"]]
    by_trial = list(zip(*(report["trials"] for report in reports), strict=False))
    spans = []
    for trials in by_trial:
        start = median(map(began, trials))
        spans.append(Span(f"{trials[0]['rate']:,} offered", start, start + trials[0]["seconds"]))
    if name.startswith("trade") and by_trial:
        spans = stages_of_trade(run, list(by_trial[0]))
    print_table(
        f"{name}: callers. Latencies are the usual second's, in ms", [callers_row(run, reports, s) for s in spans]
    )
    print_table(f"{name}: the mean server's cores, and all servers' events", [servers_row(run, s) for s in spans])
    floors = [[json.loads(line) for line in p.read_text().splitlines()] for p in run.results.glob(f"*/{name}.floor")]
    print_table(
        f"{name}: the median generator's p50 / p99 of writes, in ms",
        [
            {"Pair": i + 1, "Larch": latencies(trials), "The floor": latencies(floor)}
            for i, (trials, floor) in enumerate(zip(by_trial, zip(*floors, strict=False), strict=False))
        ],
    )
    merge = [larch, "bench", "--merge", *map(str, run.results.glob(f"*/{name}.json"))]
    merged = subprocess.run(merge, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    wrong, checked = (sum(r["ledger"][count] for r in run.reports(name)) for count in ("wrong", "answers_checked"))
    print(f"\n**{wrong:,} of {checked:,} answers were wrong**, in {len(reports)} reports.\n\n```\n{merged.stdout}```")


def latencies(trials: Sequence[Json]) -> str:
    return " / ".join(f"{median(trial['writes'][share] for trial in trials):.0f}" for share in ("p50_ms", "p99_ms"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archives", type=Path, help="a folder that has them, at any depth; a machine's newest counts")
    parser.add_argument("results", type=Path, help="the folder to unpack them in")
    parser.add_argument("--larch", default="bin/larch", help="the program that merges the generators' reports")
    args = parser.parse_args()
    for path in sorted(args.archives.rglob("*.tar.xz"), key=lambda path: path.stat().st_mtime):
        with tarfile.open(path) as archive:
            archive.extractall(args.results / path.name.removesuffix(".tar.xz"), filter="data")
    run = Run(args.results)
    print(f"# {len(run.servers)} servers and {len(run.generators)} generators")
    print_phases(run)
    for span in run.spans():
        if run.reports(span.name):
            print_traffic(run, span.name, args.larch)


if __name__ == "__main__":
    main()
