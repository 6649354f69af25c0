#!/usr/bin/env python3
"""Measures one build beside the peers and through each client, and ends with a short summary."""

import argparse
import json
import pathlib
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Iterator

Table = dict[str, dict[str, float]]

# The shares of `spoor-lab load`'s hunts, by the lines that they find.
DEFAULT_MIX = {0: 0.40, 1: 0.20, 20: 0.35, 1000: 0.04, 10000: 0.01}
TIME_HUNTS = f"{pathlib.Path(__file__).parent}/../clients/time_hunts.py"

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--spoor", required=True, help="the program to measure")
parser.add_argument("--lab", required=True, help="spoor-lab")
parser.add_argument("--name", required=True, help="of this build, whose indexes are kept under it")
parser.add_argument("--keep", required=True, type=pathlib.Path, help="for logs and indexes")
parser.add_argument("--peers", action="store_true", help="also measure ClickHouse and DuckDB")
parser.add_argument("--seed", default="630110")
parser.add_argument("--size", default="8GB", help="of the logs that the peers get")
parser.add_argument("--year-size", default="16GB", help="of the logs that stand for a year")
parser.add_argument(
    "--pin", action="store_true", help="give the year's nodes and store 28 cores of their own"
)
args = parser.parse_args()
year = f"{args.keep}/year"


def lab(*options: str) -> dict[str, Table]:
    with tempfile.NamedTemporaryFile() as figures:
        command = [args.lab, *options, "--spoor", args.spoor, "--json", figures.name]
        subprocess.run(command, check=True)
        return dict(json.load(figures))


def compare(*options: str) -> dict[str, Table]:
    corpus = ["--corpus", f"{args.keep}/logs", "--size", args.size, "--seed", args.seed, "--variety", "2000"]
    return lab("compare", *corpus, *options)


def year_options() -> list[str]:
    cores = ["--node-cores", "0-19", "--store-cores", "20-27"] if args.pin else []
    corpus = ["--size", args.year_size, "--seed", args.seed, "--index", args.name]
    return ["peak", year, "--nodes", "5", *cores, *corpus]


def indexing(table: Table) -> Iterator[str]:
    for name, row in table.items():
        speed, size = row["mb_per_cpu_second"], row["stored_percent_of_raw"]
        yield f"index {name}: {speed:.1f} MB/CPU-s, {size:.2f}%, {row['pieces']:.0f} pieces"


def alone() -> Iterator[str]:
    """A kept index is not made again, so this one is thrown away."""
    yield from indexing(compare("--only", "index")["indexing"])


def beside_peers() -> Iterator[str]:
    kept = f"{args.keep}/{args.name}"
    # The peers take minutes to index and to face traffic, so no run has both.
    has_indexed = pathlib.Path(kept).exists()
    peers = ["--clickhouse", sys.executable, "--duckdb", sys.executable] if args.peers else []
    figures = compare("--keep", kept, "--only", "hunts,scan", "--repeats", "3", *peers)
    yield from indexing({name: row for name, row in figures.get("indexing", {}).items() if name != "spoor"})
    yield "cold hunts of 0, 20, 1000 lines: ms/CPU ms/MB"
    hunts = figures["cold_hunts"]
    for name in figures["starts"]:
        rows = [hunts[f"{name}_{hits}"] for hits in (0, 20, 1000)]
        cells = (f"{it['wait_ms']:.0f}/{it['cpu_ms']:.0f}/{it['read_mb']:.3g}" for it in rows)
        yield f" {name} {' '.join(cells)}"
    scans = figures["scans"].items()
    cells = (f"{name} {it['mb_per_cpu_second']:.0f}/{it['wait_seconds']:.2f}" for name, it in scans)
    yield f"scan MB per CPU-s/s: {', '.join(cells)}"
    traffic = compare("--keep", kept, "--only", "first-time-traffic", *(peers if has_indexed else []))
    rates = traffic["first_time_traffic"].items()
    cells = (f"{n} {it['hunts_per_second_per_core']:.0f}/{it['hunts_per_cpu_second']:.0f}" for n, it in rates)
    yield f"first-time hunts a second and core/per CPU-s: {', '.join(cells)}"


def idle_year() -> Iterator[str]:
    hunts = "0:60,1:60,20:60,1000:10,10000:4"
    table = lab(*year_options(), "--idle", "--kinds", "ipv4", "--hunts", hunts)["idle"]
    rows = {hits: table[f"{hits}_lines_ipv4"] for hits in DEFAULT_MIX}
    cells = (f"{hits}: {it['p50_ms']:.0f}/{it['cpu_ms']:.0f}" for hits, it in rows.items())
    yield f"idle year, p50 ms/CPU ms: {', '.join(cells)}"
    mean_cpu_ms = sum(share * rows[hits]["cpu_ms"] for hits, share in DEFAULT_MIX.items())
    yield f"default mix: {1000 / mean_cpu_ms:.1f} hunts per CPU-s"


def clients() -> Iterator[str]:
    hold = [args.lab, *year_options(), "--spoor", args.spoor, "--hold"]
    with subprocess.Popen(hold, stdout=subprocess.PIPE, text=True) as stage:
        try:
            assert stage.stdout
            server = next(line.split()[1].rstrip(",") for line in stage.stdout if line.startswith("node "))
            command = [sys.executable, TIME_HUNTS, args.spoor, year, server, shutil.which("chromium") or ""]
            yield from subprocess.check_output(command, text=True).splitlines()
        finally:
            stage.terminate()


args.keep.mkdir(parents=True, exist_ok=True)
summary, seconds, failed = [], [], False
for part in (alone, beside_peers, idle_year, clients):
    started = time.monotonic()
    try:
        for line in part():
            summary += [line]
    except (subprocess.CalledProcessError, KeyError, StopIteration):
        traceback.print_exc()
        summary += [f"{part.__name__} FAILED"]
        failed = True
    seconds += [f"{time.monotonic() - started:.0f}"]
print(f"\n{args.name}, seed {args.seed}; the parts took {', '.join(seconds)} s", *summary, sep="\n")
sys.exit(failed)
