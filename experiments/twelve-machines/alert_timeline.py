#!/usr/bin/env python3
"""Says where the alerts of one run spent their time, from their files' landing to the webhook.

Usage: alert_timeline.py LOAD.json[.gz]... NODE.log[.gz]...

Those are from `spoor-lab load --json`, and from nodes with SPOOR_LOG=spoor_indexer::timeline=trace.
The steps are timed by different machines, so the figures are only as good as their clocks agree.
"""

import gzip
import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from statistics import mean
from typing import Any

# Each phase ends with a step that the nodes log.
PHASES = {
    "found": "discovery",
    "leased": "waiting for a lease",
    "admitted": "checks of the ledger",
    "indexed": "indexing",
    "uploaded": "upload",
    "committed": "commit",
}


@dataclass
class Event:
    node: str
    at: float
    fields: dict[str, Any]


@dataclass
class Alert:
    file: str
    wait: float
    nodes: int
    phases: dict[str, float]


def lines_of(path: str) -> Iterator[str]:
    with gzip.open(path, "rt") if path.endswith(".gz") else open(path) as lines:
        yield from lines


def read_events(logs: list[str]) -> dict[str, list[Event]]:
    events = defaultdict(list)
    for log in logs:
        for entry in (json.loads(line) for line in lines_of(log) if "spoor_indexer::timeline" in line):
            fields = entry.get("fields", entry)
            events[fields["file"]].append(
                Event(log, datetime.fromisoformat(entry["timestamp"]).timestamp(), fields)
            )
    return events


def phases_of(events: list[Event], landed: float, wait: float) -> dict[str, float]:
    """Goes back from the first commit, so that an attempt that was lost counts as waiting for a lease."""

    def times(step: str, before: float, node: str | None = None) -> list[float]:
        return [
            it.at
            for it in events
            if it.fields.get("step") == step and it.at <= before and node in (None, it.node)
        ]

    end = landed + wait
    upload = min((it for it in events if it.fields.get("step") == "uploaded"), key=lambda it: it.at)
    leased = max(times("leased", upload.at, upload.node))
    steps = {
        "found": min(times("found", end)),
        "leased": leased,
        "admitted": min(it for it in times("admitted", upload.at, upload.node) if it >= leased),
        "indexed": max(times("indexed", upload.at)),
        "uploaded": upload.at,
        "committed": min([*times("committed", end), end]),
    }
    phases, before = {}, landed
    for step, at in steps.items():
        phases[PHASES[step]], before = at - before, at
    fetching = sum(
        it.fields.get("waited", 0) for it in events if it.node == upload.node and leased < it.at < upload.at
    )
    phases["indexing"] -= fetching
    return {**phases, "fetching": fetching, "delivery": end - before}


def main() -> None:
    events = read_events([path for path in sys.argv[1:] if ".json" not in path])
    alerts = []
    for path in (path for path in sys.argv[1:] if ".json" in path):
        for file, (landed, waits) in json.loads("".join(lines_of(path)))["alerts"]["by_file"].items():
            # The logs may have been taken before the last files were done.
            if not any(it.fields.get("step") == "uploaded" for it in events[file]):
                continue
            nodes = len({it.node for it in events[file] if it.fields.get("step") == "admitted"})
            alerts += [Alert(file, wait, nodes, phases_of(events[file], landed, wait)) for wait in waits]
    alerts.sort(key=lambda it: it.wait)
    count = len(alerts)
    groups = [
        alerts[count * 4 // 10 : count * 6 // 10],
        alerts[count * 9 // 10 :],
        alerts[count * 99 // 100 :],
    ]
    print(
        f"{count} alerts\n\n| Seconds | The middle fifth | The slowest 10% | The slowest 1% |\n|---|--:|--:|--:|"
    )
    for phase in alerts[0].phases:
        print(f"| {phase} |", *(f"{mean(it.phases[phase] for it in group):.2f} |" for group in groups))
    print("| all |", *(f"{mean(it.wait for it in group):.2f} |" for group in groups))
    print("\nThe slowest files, with the nodes that read them:")
    for it in list({it.file: it for it in alerts}.values())[-8:]:
        print(f"{it.wait:.2f} =", *(f"{seconds:.2f}" for seconds in it.phases.values()), it.nodes, it.file)


if __name__ == "__main__":
    main()
