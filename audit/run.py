#!/usr/bin/env python3
"""A black-box audit of Larch's promises, on real clusters. See README.md."""

import argparse
import concurrent.futures
import functools
import os
import random
import shutil
import sys
import tempfile
import traceback

import catalogue
import contract
import doctored
import files
import formats
import identity
import imports
import lapses
import pressure
import scenarios
import upheavals
from checks import CHECKS, Verdicts
from cluster import Cluster

SCENARIOS = {
    "processes": scenarios.processes,
    "network": scenarios.network,
    "disks": scenarios.disks,
    "clocks": scenarios.clocks,
    "imports": imports.imports,
    "churn": scenarios.churn,
    "contract": contract.contract,
}
# These take all the processor that they can get, so they have their turn afterwards.
HEAVY = {
    "crowds": pressure.crowds,
    "holds": pressure.holds,
    "laggards": pressure.laggards,
    "shuffled-imports": imports.shuffled_imports,
    "shelves": catalogue.shelves,
    "spills": catalogue.spills,
    "lapses": lapses.lapses,
    "files": files.files,
    "identity": identity.identity,
    "upheavals": upheavals.upheavals,
}
# These mount file systems, which takes root, so they run only when they are named.
PRIVILEGED = {
    "full-disks": upheavals.full_disks,
    "outgrown-disks": upheavals.outgrown_disks,
}


def play(name, scenario, binary, folder, seed):
    verdicts = Verdicts()
    try:
        with Cluster(binary, f"{folder}/{name}") as cluster:
            scenario(cluster, verdicts, f"{seed}/{name}")
    except Exception as failure:
        verdicts.fail("ran", traceback.format_exc(), getattr(failure, "stderr", ""))
    if not verdicts.violations:
        shutil.rmtree(f"{folder}/{name}")
    return verdicts


def play_together(wave, workers, options, folder, total):
    with concurrent.futures.ProcessPoolExecutor(workers) as pool:
        running = {pool.submit(play, name, scenario, options.binary, folder, options.seed): name
                   for name, scenario in wave.items() if options.only in (None, name)}
        for future in concurrent.futures.as_completed(running):
            name, verdicts = running[future], future.result()
            violations = sum(map(len, verdicts.violations.values()))
            print(f"{name}: {violations} violations, slowest recovery {verdicts.slowest_recovery:.1f} s", flush=True)
            for check, (first, *_) in verdicts.violations.items():
                print(f"  {check}: {first:.3000}", flush=True)
            total.add(name, verdicts)


def report(verdicts):
    """Prints the verdicts, and returns whether all is well."""
    print(f"\n{'check':16} {'cases':>9} {'needed':>7}")
    for check, needed in CHECKS.items():
        print(f"{check:16} {verdicts.cases[check]:9,} {needed:7,}  {verdicts.outcome(check)}")
    for check, violations in verdicts.violations.items():
        print(f"\n{check}: {len(violations)} violations")
        for violation in violations[:20]:
            print(f"  {violation:.3000}")
    return all(verdicts.outcome(check) == "kept" for check in CHECKS)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", required=True, type=os.path.abspath, help="the larch to audit")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="for the faults' and clients' dice")
    parser.add_argument("--older", type=os.path.abspath, help="a larch of another disk format, to see it refused")
    parser.add_argument("--only", choices=[*SCENARIOS, *HEAVY, *PRIVILEGED, "formats"],
                        help="one scenario; this sees too little to pass")
    options = parser.parse_args()

    print(f"The checks caught all {doctored.prove_checks()} doctored records. Seed {options.seed}.", flush=True)
    folder, total = tempfile.mkdtemp(prefix="larch-audit-"), Verdicts()
    if options.older:
        play_together({"formats": functools.partial(formats.formats, options.older)}, 1, options, folder, total)
    if options.only in PRIVILEGED:
        play_together(PRIVILEGED, 1, options, folder, total)
    play_together(SCENARIOS, len(SCENARIOS), options, folder, total)
    play_together(HEAVY, 2, options, folder, total)
    if not report(total):
        sys.exit(f"\nFAIL. Histories, timelines, logs and data are in {folder}")
    shutil.rmtree(folder)
    print("\nPASS")


if __name__ == "__main__":
    main()
