#!/usr/bin/env python3
"""Runs one node on an index of 38,000 segments until upkeep has settled, and prints the requests of each kind of hunt.

Usage: year.py PROGRAMS CORPUS TRUTH STORE_DIRECTORY PORT

An empty directory gets a new index. Every answer is checked: against the planted count, or else against probing every segment.
"""

import collections
import json
import os
import pathlib
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

programs, corpus, truth_file, directory = map(pathlib.Path, sys.argv[1:5])
port = int(sys.argv[5])
node_url, store_url = f"http://127.0.0.1:{port}/api/v1", f"http://127.0.0.1:{port + 1}"
SCALE_DOWN = 29_000_000
planted: dict[int, list[str]] = collections.defaultdict(list)
for indicator in json.loads(truth_file.read_text())["indicators"]:
    if indicator["kind"] != "substring":
        planted[indicator["hits"]].append(indicator["query"])


def call(url: str, body: object = None, method: str | None = None) -> list[Any]:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"content-type": "application/json"}, method=method)
    with urllib.request.urlopen(request) as reply:
        return [json.loads(line) for line in reply]


def settle() -> dict[str, Any]:
    shape, since = None, time.time()
    while True:
        status: dict[str, Any] = call(f"{node_url}/status")[0]
        work = status["files_pending"] + status["files_to_reindex"] + status["merge_debt"]["segments"]
        if work or status["router_bytes"] != shape:
            shape, since = status["router_bytes"], time.time()
        elif time.time() - since > 15:
            return status
        time.sleep(1)


def search(query: str, **more: object) -> tuple[list[str], int]:
    *events, summary = call(f"{node_url}/search", {"query": query, **more})
    assert summary["status"] == "complete", (query, summary)
    return [event["raw"] for event in events if event["type"] == "line"], summary["stats"]["store_requests"]


def report(name: str, made: list[int]) -> None:
    made.sort()
    p50, p99 = (made[int(len(made) * share)] for share in (0.5, 0.99))
    print(
        f"{name:22} {len(made):5} hunts: mean {sum(made) / len(made):8.1f}, p50 {p50}, p99 {p99}, most {made[-1]}",
        flush=True,
    )


def hunts(hits: int, count: int) -> None:
    with ThreadPoolExecutor(4 if hits < 1000 else 1) as pool:
        answers = list(pool.map(search, planted[hits][:: max(1, len(planted[hits]) // count)]))
    assert all(len(lines) == hits for lines, _ in answers), hits
    report(f"{hits} lines", [made for _, made in answers])


def unplanted(name: str, queries: list[str]) -> None:
    answers = [search(query) for query in queries]
    expected, _ = search(" OR ".join(queries), tuning={"routing": False})
    assert {line for lines, _ in answers for line in lines} == set(expected), name
    report(f"absent {name}", [made for lines, made in answers if not lines])


keys = {"AWS_ENDPOINT_URL": store_url, "AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"}
is_new = not directory.exists()
serve = ["store", "--dir", str(directory), "--listen", f"127.0.0.1:{port + 1}", "--latency", "none"]
store = subprocess.Popen([programs / "spoor-lab", *serve, "--preload", f"logs={corpus}"])
time.sleep(8)
serve = [
    "node",
    "--index",
    "s3://index",
    "--listen",
    f"127.0.0.1:{port}",
    "--retired-grace",
    "5s",
    "--cores",
    "6",
]
sizes = [f"--scale-down={SCALE_DOWN}", f"--segment-bytes={SCALE_DOWN * 10_000}"]
node = subprocess.Popen([programs / "spoor", *serve, *sizes], env=os.environ | keys)
try:
    time.sleep(8)
    for source in corpus.iterdir() if is_new else []:
        call(f"{node_url}/sources", {"name": source.name, "url": f"s3://logs/{source.name}"})
    time.sleep(5)
    status = settle()
    ticks = pathlib.Path(f"/proc/{node.pid}/stat").read_text().split()[13:15]
    print({name: status.get(name) for name in ["segments", "routers", "index_bytes", "router_bytes"]})
    areas = call(f"{store_url}/_lab/stats")[0]
    written = areas.get("index/blobs", {}).get("put", {}).get("bytes_in", 0)
    print(f"{sum(map(int, ticks)) / 100} CPU seconds; {written / 1e6:.0f} MB of routers written")
    for hits, count in [(0, 2400), (1, 300), (20, 300), (1000, 12), (10_000, 2)]:
        hunts(hits, count)
    count = int(os.environ.get("UNPLANTED", "100"))
    unplanted("/24", [f"198.18.{at}.0/24" for at in range(count)])
    unplanted("/64", [f"2001:2:0:{at:x}::/64" for at in range(count)])
    unplanted("8 digits", [str(71_830_011 + 7919 * at) for at in range(count)])
finally:
    for process in [node, store]:
        process.terminate()
        process.wait()
