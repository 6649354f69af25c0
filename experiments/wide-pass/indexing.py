#!/usr/bin/env python3
"""Times whole nodes of several builds in turn, as each indexes the same logs under the same rules and merges the segments."""

import argparse
import hashlib
import json
import time
from pathlib import Path

from processes import Node, cpu_seconds, node_over


def settled_cpu_seconds(node: Node) -> float:
    """Waits until merging and counting are over, which is when the node has been nearly idle for five seconds."""
    used = [cpu_seconds(node.pid)]
    while len(used) < 6 or used[-1] - used[-6] > 0.1:
        time.sleep(1)
        used.append(cpu_seconds(node.pid))
    return used[-1]


def describe_alerts(node: Node) -> str:
    alerts = map(json.loads, node.run("alerts", "-o", "jsonl").splitlines())
    found = sorted(json.dumps([it["rule"], it["file"], it["record"]]) for it in alerts)
    return f"{len(found)} alerts, checksum {hashlib.sha256(''.join(found).encode()).hexdigest()[:8]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logs", type=Path, required=True, help="a folder with one folder for each source")
    parser.add_argument("--rules", type=Path, required=True)
    parser.add_argument("--lab", type=Path, default=Path("target/release/spoor-lab"))
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("builds", type=Path, nargs="+")
    args = parser.parse_args()
    for build in args.builds * args.rounds:
        with node_over(args.logs, build, args.lab, "--cores", "4") as node:
            node.run("rule", "add", args.rules, check=False)
            before = settled_cpu_seconds(node)
            node.index(args.logs)
            searchable = cpu_seconds(node.pid) - before
            merged = settled_cpu_seconds(node) - before
            print(f"{build}: {searchable:.2f} CPU-seconds until searchable, {merged:.2f} in all; ", end="")
            print(describe_alerts(node), flush=True)


if __name__ == "__main__":
    main()
