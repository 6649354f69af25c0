#!/usr/bin/env python3
"""Times Spoor on logs of many sizes and formats, and prints the figures tersely."""

import concurrent.futures
import json
import os
import subprocess
import tempfile
import time
import urllib.request
import zlib
from argparse import ArgumentParser, Namespace
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import corpora
from processes import Argument, Node, PeakMemory, cpu_seconds, node_over

ALL_PARTS = "hunts,traffic,scan,sweep,export,commands"
PARTS = {
    "10MB": "hunts,scan,sweep,export,commands",
    "16GB": ALL_PARTS,
    "160GB": "hunts,scan,sweep,export,commands",
    "one-file": "scan,export,commands",
    "tiny-files": "scan,sweep,export,commands",
}
SHOWN = {
    "indexing": "mb_per_cpu_second cpu_seconds searchable_after_seconds merged_after_seconds cores_busy"
    " peak_memory_mb index_percent_of_raw",
    "cold_hunts": "wait_ms cpu_ms requests read_mb",
    "traffic": "hunts_per_cpu_second percent_repeats p99_ms",
    "scans": "mb_per_cpu_second wait_seconds",
    "sweeps": "wait_seconds cpu_seconds",
    "export": "wait_seconds cpu_seconds",
    "commands": "wait_ms",
}
QUERIES = {
    "busy address": "10.0.0.3",
    "its count": "10.0.0.3 | count",
    "its peers": "10.0.0.3 | count by id.orig_h",
    "a /24": "10.3.169.0/24 | count",
    "a /16": "10.3.0.0/16 | count",
    "an IPv6 /32": "2607:f8b0::/32 | count",
    "busy domain": "domain(harborline.example) | count",
    "busy word": "powershell | count",
    "field": "EventID=1 Image=*\\powershell.exe | count by Hostname",
    "phrase": '"Failed password" | count',
    "number": "bytes>1000000 | count",
    "prefix": "mimi* | count",
    "many groups": "* | count by uid",
    "distinct": "* | stats distinct(uid)",
    "everything": "* | count",
}
BACKTESTS = ["proc_creation_win_hktl_mimikatz_command_line", "proc_creation_win_powershell_encode"]
FOUR_CORES = "--cores=4"


def terse(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def bench(args: Namespace, corpus: str, *options: Argument) -> tuple[dict[str, Any], float]:
    """The figures of `spoor-lab bench`, and the most memory that Spoor held during it."""
    with tempfile.NamedTemporaryFile() as report:
        command = [args.lab, "bench", "--spoor", args.spoor, "--corpus", corpora.generated(corpus, args)]
        command += ["--repeats", "1", "--json", report.name, *options]
        lab = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        with PeakMemory(lab.pid, itself=False) as memory:
            output, errors = lab.communicate()
        assert lab.returncode == 0, f"{corpus}: {output[-200:]} {errors[-600:]}"
        return json.load(report), memory.gb


def cells(section: str, row: dict[str, float]) -> str:
    return " ".join(terse(row[column]) for column in SHOWN[section].split())


def show(figures: dict[str, Any]) -> None:
    for section in SHOWN:
        if table := figures.get(section):
            rows = [f"{name} {cells(section, row)}" for name, row in table.items() if isinstance(row, dict)]
            print(f"{section}: {'; '.join(rows) or cells(section, table)}")


def size(corpus: str, args: Namespace) -> None:
    figures, gb = bench(args, corpus, "--only", PARTS[corpus])
    show(figures)
    print(f"memory in all parts: {terse(gb)} GB")


def with_rules(args: Namespace) -> None:
    figures, _ = bench(args, "16GB", "--only", "index", "--rules", corpora.rules(args))
    print(f"{figures['rules']['saved']:.0f} rules, ", end="")
    show(figures)


def generated_format(args: Namespace, name: str) -> list[float]:
    # Flow logs have no planted substrings, which `scan` needs.
    part = "index" if name == "flow" else "scan"
    figures, _ = bench(args, name, "--only", part, f"--node-arg={FOUR_CORES}")
    ruled, _ = bench(
        args, name, "--only", "index", f"--node-arg={FOUR_CORES}", "--rules", corpora.rules(args)
    )
    speeds = [run["indexing"]["mb_per_cpu_second"] for run in (figures, ruled)]
    scans = [scan["mb_per_cpu_second"] for _, scan in sorted(figures.get("scans", {}).items())]
    return [*speeds, figures["indexing"]["index_percent_of_raw"], *scans]


def real_format(args: Namespace, name: str) -> list[float]:
    logs, raw_bytes = corpora.real(name, args)

    def speed(node: Node, work: Callable[[], object]) -> float:
        before = cpu_seconds(node.pid)
        work()
        # Merging belongs to indexing.
        time.sleep(3)
        return raw_bytes / 1e6 / (cpu_seconds(node.pid) - before)

    with node_over(logs, args.spoor, args.lab, FOUR_CORES) as node:
        indexing = speed(node, lambda: node.index(logs))
        counting = speed(node, lambda: node.run("search", f"* | count by {corpora.REAL[name][2]}"))
    with node_over(logs, args.spoor, args.lab, FOUR_CORES) as node:
        # A large collection always has some that are refused, so the exit code is not zero.
        node.run("rule", "add", corpora.rules(args), check=False)
        return [indexing, speed(node, lambda: node.index(logs)), counting]


def formats(args: Namespace) -> None:
    corpora.rules(args)
    print(
        "indexing, with rules; then index % and the scans in alphabetical order, or `count by` for real logs"
    )
    with concurrent.futures.ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 4)) as pool:
        rows = {name: pool.submit(generated_format, args, name) for name in corpora.FORMATS}
        rows |= {f"real {name}": pool.submit(real_format, args, name) for name in corpora.REAL}
    for name, row in rows.items():
        print(name, str(row.exception())[-200:] if row.exception() else " ".join(map(terse, row.result())))


def queries(args: Namespace) -> None:
    """The checksums of answers must agree between builds."""
    logs = corpora.generated("16GB", args)
    commands = {name: ["search", query] for name, query in QUERIES.items()}
    commands["newest 100"] = ["search", "*", "--limit", "100"]
    for rule in BACKTESTS:
        commands[rule[-12:]] = ["rule", "backtest", str(next(corpora.rules(args).rglob(f"{rule}.yml")))]
    print("seconds, CPU seconds, GB, lines printed, checksum")
    with node_over(logs, args.spoor, args.lab) as node:
        node.index(logs)
        time.sleep(10)
        latency = json.dumps({"latency": {"fixed_ms": 30}}).encode()
        headers = {"Content-Type": "application/json"}
        urllib.request.urlopen(
            urllib.request.Request(f"{node.store}/_lab/faults", latency, headers, method="PUT")
        )
        for name, command in commands.items():
            with PeakMemory(node.pid, itself=True) as memory:
                cpu_before, started = cpu_seconds(node.pid), time.monotonic()
                lines = node.run(*command, check=False).splitlines()
                cost = [time.monotonic() - started, cpu_seconds(node.pid) - cpu_before]
            checksum = sum(map(zlib.crc32, lines)) % 0x10000
            print(name, *map(terse, [*cost, memory.gb, len(lines)]), f"{checksum:x}")


def prepare(args: Namespace) -> None:
    with concurrent.futures.ThreadPoolExecutor() as pool:
        real = pool.map(partial(corpora.real, args=args), corpora.REAL)
        generated = pool.map(partial(corpora.generated, args=args), corpora.SIZES | corpora.FORMATS)
        print(len([*real, *generated]), "corpora")


def path(text: str) -> Path:
    return Path(text).absolute()


CASES: dict[str, Callable[[Namespace], None]] = {corpus: partial(size, corpus) for corpus in PARTS}
CASES |= {"rules": with_rules, "formats": formats, "queries": queries, "prepare": prepare}

if __name__ == "__main__":
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--spoor", type=path, default="target/release/spoor")
    parser.add_argument("--lab", type=path, default="target/release/spoor-lab")
    parser.add_argument("--work", type=path, default="corpora", help="where the logs are kept")
    parser.add_argument("--data", type=path, default=os.environ.get("SPOOR_TEST_DATA", "data"))
    parser.add_argument("--seed", default="1")
    arguments = parser.parse_args()
    arguments.work.mkdir(exist_ok=True)
    for case in arguments.cases:
        print(f"# {case}")
        CASES[case](arguments)
