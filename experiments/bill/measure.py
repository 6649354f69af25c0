#!/usr/bin/env python3
"""Counts, at the stand-in store, the requests that bill.py prices. It updates its part of measured.json."""

import argparse
import json
import os
import random
import subprocess
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

MEASURED = Path(__file__).with_name("measured.json")
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
Figures = dict[str, float]
# The one-line files that `spoor-lab load` adds, each of which alerts.
CANARIES_PER_SECOND = 4


def call(url: str, body: object = None) -> dict[str, Any]:
    """The last line of the answer, which for a search is its summary."""
    data = None if body is None else json.dumps(body).encode()
    with OPENER.open(urllib.request.Request(url, data, {"content-type": "application/json"})) as reply:
        return dict(json.loads(reply.read().splitlines()[-1]))


@contextmanager
def held(lab: str, *options: str) -> Iterator[tuple[list[str], str]]:
    """The URLs of the nodes and of the store that `spoor-lab peak --hold` starts."""
    with subprocess.Popen(
        [lab, "peak", "--hold", "--error-rate=0", *options], stdout=subprocess.PIPE
    ) as peak:
        try:
            assert peak.stdout
            nodes = []
            for role, url, *_ in (line.decode().replace(",", "").split() for line in peak.stdout):
                if role == "node":
                    nodes.append(url)
                elif role == "store":
                    yield nodes, url
                    return
        finally:
            peak.terminate()


def totals(store: str) -> Counter[str]:
    total: Counter[str] = Counter()
    for area, kinds in call(f"{store}/_lab/stats").items():
        for kind, tally in kinds.items():
            if area.startswith("live/") and kind == "put":
                kind = "landed"
            total["get" if kind == "head" else kind] += tally["requests"] - tally["cold_requests"]
            total.update(cold_get=tally["cold_requests"], cold_bytes=tally["cold_bytes"])
    return total


def cost(store: str, work: Callable[[], object], units: float, each_second: Figures) -> Figures:
    """Of one unit of the work, less what the nodes do `each_second` anyway."""
    before, began = totals(store), time.monotonic()
    work()
    after, seconds = totals(store), time.monotonic() - began
    spent = {name: after[name] - before[name] - seconds * each_second.get(name, 0) for name in after}
    return {
        name: round(max(spent[name], 0) / units, 1)
        for name in ("get", "put", "cold_get", "cold_bytes", "landed")
        if after[name]
    }


def hunt(node: str, queries: list[str], lines: int) -> None:
    for query in queries:
        summary = call(f"{node}/api/v1/search", {"query": query})
        assert (summary["status"], summary["lines"]) == ("complete", lines), (query, summary)


def hunts(lab: str, year: str, options: list[str]) -> dict[str, Figures]:
    """First-time hunts over a year of which every finished segment is cold."""
    with held(lab, year, "--nodes=1", *options) as ([node], store):
        setting = f"{node}/api/v1/cold-storage"
        call(setting, {"class": "GLACIER_IR", "after_seconds": 0})
        while (shown := call(setting))["due"]["bytes"]:
            time.sleep(1)
        planted = json.loads(Path(year, "indicators.json").read_text())
        random.Random(1).shuffle(planted)
        asked = {
            str(hits): (
                hits,
                [it["query"] for it in planted if it["hits"] == hits and it["kind"] != "substring"][:count],
            )
            for hits, count in [(0, 120), (1, 60), (20, 60), (1000, 12), (10000, 4)]
        }
        asked["substring"] = (0, ["*qzxwvjk*", "*kjvwxzq*", "*wqjzkxv*"])
        idle = cost(store, partial(time.sleep, 10), 10, {})
        figures = {"segments": {name: amount["segments"] for name, amount in shown["stored"].items()}}
        figures["routers"] = {name: amount["routers"] for name, amount in shown["stored"].items()}
        for name, (lines, queries) in asked.items():
            figures[name] = cost(store, partial(hunt, node, queries, lines), len(queries), idle)
        return figures


def landing(lab: str, year: str, options: list[str]) -> dict[str, Figures]:
    """Requests a second while files land at a day's mean rate, by the number of nodes."""
    figures = {}
    for count, rate in [(2, 0.08), (3, 2.3), (12, 23)]:
        with held(lab, year, f"--nodes={count}", "--size=50MB", "--scale-down=1", *options) as (nodes, store):
            command = [
                lab,
                "load",
                f"--servers={','.join(nodes)}",
                "--hunts-per-second=0",
                "--land=s3://live",
            ]
            command += [f"--files-per-second={rate}", "--seconds=50"]
            environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")}
            environment |= {
                "AWS_ENDPOINT_URL": store,
                "AWS_ACCESS_KEY_ID": "any",
                "AWS_SECRET_ACCESS_KEY": "any",
            }
            with subprocess.Popen(command, env=environment) as load:
                while not totals(store)["landed"]:
                    assert load.poll() is None
                    time.sleep(0.2)
                time.sleep(5)
                figures[str(count)] = cost(store, partial(time.sleep, 30), 30, {}) | {
                    "due": rate + CANARIES_PER_SECOND
                }
            assert load.returncode == 0
    return figures


def main() -> None:
    parts = {"hunts": hunts, "landing": landing}
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to spoor-lab peak.")
    parser.add_argument("part", choices=parts)
    parser.add_argument("lab", help="the program spoor-lab")
    parser.add_argument("year", help="the folder of spoor-lab peak")
    args, options = parser.parse_known_args()
    figures = parts[args.part](args.lab, args.year, options)
    MEASURED.write_text(json.dumps(json.loads(MEASURED.read_text()) | {args.part: figures}, indent=2) + "\n")


if __name__ == "__main__":
    main()
