"""Joins the --json files of the processes of one run, which each know only their own hunts or files."""

import argparse
import json
import math
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Any

Record = dict[str, Any]
BURST_SHADOW_SECONDS = 2


def row(name: str, waits: list[float]) -> None:
    if waits:
        ranked = sorted(waits)
        p50, p90, p99 = (ranked[int(len(ranked) * share)] for share in (0.5, 0.9, 0.99))
        print(f"{name:<44}{len(waits):>7}{p50:>8.2f}{p90:>8.2f}{p99:>8.2f}{ranked[-1]:>8.2f}")


def hunt_rows(name: str, hunts: list[Record]) -> None:
    """A hunt with no right answer counts as slower than all others."""
    for size, is_small in ("up to 2,000 lines", True), ("more", False):
        chosen = [hunt for hunt in hunts if (hunt["hits"] <= 2000) == is_small]
        row(
            f"{name}, {size}", [it["wait_seconds"] if it["verdict"] == "right" else math.inf for it in chosen]
        )


def request_rows(name: str, hunts: list[Record]) -> None:
    counted = [hunt["stats"] for hunt in hunts if hunt["stats"]]
    row(name, [it["store_requests"] for it in counted])
    for purpose in counted[0]["requests"] if counted else []:
        if any(it["requests"][purpose] for it in counted):
            row(f"  {purpose}", [it["requests"][purpose] for it in counted])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument("--fault", nargs=2, type=float, metavar="UNIX_TIME", help="its start and end")
    options = parser.parse_args()

    hunts: list[Record] = []
    heavy: list[Record] = []
    alerts: list[tuple[float, float]] = []
    landed: Counter[str] = Counter()
    for path in options.files:
        run = json.loads(path.read_text())
        start = datetime.fromisoformat(run["started"]).timestamp()
        hunts += [{**hunt, "due": start + hunt["due_seconds"], "by": path.stem} for hunt in run["hunts"]]
        heavy += run["heavy"]
        if its := run["alerts"]:
            alerts += [(start + at, delay) for at, delay in its["seconds"]]
            landed.update(
                {it: round(its[it]) for it in ["files", "files_per_second", "mb_per_second", "missing"]}
            )
    # What is new to one process may have been asked by another.
    first_time = list({it["indicator"]: it for it in sorted(hunts, key=lambda it: -it["due"])}.values())

    print("hunts:", dict(Counter(it["verdict"] for it in hunts)), end="; ")
    print("refusals:", sum(len(it["refused_after_seconds"]) for it in hunts), end="; ")
    print("scans and sweeps:", dict(Counter(it["verdict"] for it in heavy)), "landed:", dict(landed))
    print(f"{'seconds':<44}{'count':>7}{'p50':>8}{'p90':>8}{'p99':>8}{'most':>8}")
    hunt_rows("first-time", first_time)
    for hits in sorted({it["hits"] for it in hunts}):
        row(f"  {hits} lines", [it["wait_seconds"] for it in first_time if it["hits"] == hits])
    hunt_rows("in a burst", [it for it in first_time if it["in_burst"]])
    bursts = {it["due"] for it in hunts if it["in_burst"]}
    for name in sorted({it["by"] for it in hunts}):
        own = [it for it in first_time if it["by"] == name and not it["in_burst"]]
        hunt_rows(name, own)
        for label, wanted in ("  just after a burst", True), ("  at other times", False):
            near = [
                it for it in own if any(0 <= it["due"] - at < BURST_SHADOW_SECONDS for at in bursts) == wanted
            ]
            hunt_rows(label, near if bursts else [])
    for kind in "scan", "sweep":
        row(kind, [it["wait_seconds"] for it in heavy if it["kind"] == kind])
    row("alerts", [delay for _, delay in alerts])
    if options.fault:
        begin, end = options.fault
        during = [it for it in first_time if begin <= it["due"] + it["wait_seconds"] and it["due"] < end]
        hunt_rows("in the fault", during)
        hunt_rows("  sent to a live node", [it for it in during if it["sent_after_seconds"] < 0.5])
        row("alerts in the fault", [delay for at, delay in alerts if begin <= at + delay and at < end])
    print("requests")
    for name, in_burst in ("absent, between bursts", False), ("absent, in a burst", True):
        request_rows(name, [it for it in first_time if not it["hits"] and it["in_burst"] == in_burst])


if __name__ == "__main__":
    main()
