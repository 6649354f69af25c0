#!/usr/bin/env python3
"""Counts what an upgrade fetches of each source's logs, and the gaps that hunts have meanwhile.

Each folder in LOGS is a source. Hunts can fetch logs too, so a run either counts fetches or, with --hunt, gaps.
"""

import argparse
import json
import tempfile
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

from run import HTTP, Server, running

HUNTS = ("203.0.113.254", "nosuchfield=nosuchwordanywhere")


def call(url: str, body: object = None) -> dict[str, Any]:
    data = None if body is None else json.dumps(body).encode()
    reply = HTTP.open(urllib.request.Request(url, data, {"Content-Type": "application/json"}))
    return dict(json.loads(reply.read().splitlines()[-1]))


def gaps(node: Server) -> set[tuple[str, str]]:
    summaries = (call(f"{node.url}/api/v1/search", {"query": query}) for query in HUNTS)
    return {(gap["source"], gap["code"]) for summary in summaries for gap in summary["uncovered"]}


def fetched(store: Server, source: str) -> int:
    return int(call(f"{store.url}/_lab/stats").get(f"logs/{source}", {}).get("get", {}).get("bytes_out", 0))


def measure(args: argparse.Namespace, store: Server) -> None:
    environment = {
        "AWS_ENDPOINT_URL": store.url,
        "AWS_ACCESS_KEY_ID": "none",
        "AWS_SECRET_ACCESS_KEY": "none",
        "AWS_REGION": "us-east-1",
        "SPOOR_LOG": "error",
    }
    node = ["node", "--cores=3", "--index=s3://index/spoor"]
    sources = sorted(it.name for it in args.logs.iterdir() if it.is_dir())
    with running([args.old, *node], environment) as old:
        for source in sources:
            old.run("source", "add", source, f"s3://logs/{source}/")
        old.cpu_once_idle()
        old_format, old_gaps = call(f"{old.url}/api/v1/status")["format"], gaps(old)
    before = {source: fetched(store, source) for source in sources}
    started, rounds, partial = time.monotonic(), 0, Counter[tuple[str, str]]()
    with running([args.new, *node], environment) as new:
        while (status := call(f"{new.url}/api/v1/status"))["format"] == old_format or status[
            "files_to_reindex"
        ]:
            partial.update(gaps(new) - old_gaps if args.hunt else ())
            rounds += 1
            time.sleep(0.1)
        print(f"The upgrade took {time.monotonic() - started:.0f} s.")
        new.cpu_once_idle()
        if args.hunt:
            print(f"Of {rounds} rounds, these had a new gap: {dict(partial)}")
            print(f"New gaps at the end: {gaps(new) - old_gaps or None}")
            return
    for source in sources:
        sizes = [it.stat().st_size for it in (args.logs / source).rglob("*") if it.is_file()]
        taken = fetched(store, source) - before[source]
        print(
            f"{source:24}{len(sizes):6} files{sum(sizes):12} bytes{taken:12} fetched{taken / sum(sizes):8.1%}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for program in ("--old", "--new", "--lab"):
        parser.add_argument(program, required=True, metavar="PROGRAM")
    parser.add_argument("--hunt", action="store_true")
    parser.add_argument("logs", type=Path)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        command = [args.lab, "store", "--latency=none", f"--dir={scratch}", f"--preload=logs={args.logs}"]
        with running(command, {}) as store:
            measure(args, store)


if __name__ == "__main__":
    main()
