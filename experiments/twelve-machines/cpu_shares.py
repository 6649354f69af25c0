#!/usr/bin/env python3
"""Says what the nodes' cores did while files landed, and how much indexing got from a CPU-second.

Usage: cpu_shares.py LOAD.json.gz... NODE.cores.gz...

Give the files of all landers and all nodes. The samples must last until every file is indexed.
"""

import sys
from collections import Counter
from datetime import datetime
from typing import Any

from timeline import read_lines, report_cores


def megabytes_of(landed: dict[str, Any]) -> float:
    """A lander reports only rates, and counts its canaries among the files but not in their rate."""
    canaries = sum(key.endswith(".log") for key in landed["by_file"])
    return float((landed["files"] - canaries) / landed["files_per_second"] * landed["mb_per_second"])


def main() -> None:
    runs = [read_lines(path)[0] for path in sys.argv if path.endswith(".json.gz")]
    cores = [path for path in sys.argv if path.endswith(".cores.gz")]
    start = min(datetime.fromisoformat(run["started"]).timestamp() for run in runs)
    seconds = max(at for run in runs for at, _ in run["alerts"]["seconds"])
    report_cores(cores, "while files landed", [(start * 1e3, (start + seconds) * 1e3)])

    microseconds: Counter[str] = Counter()
    for path in cores:
        # The first sample holds all that the threads had run before.
        for sample in read_lines(path)[1:]:
            microseconds.update(sample["microseconds"])
    print("CPU-seconds:", {name: round(ran / 1e6) for name, ran in microseconds.most_common(9)})
    megabytes = sum(megabytes_of(run["alerts"]) for run in runs)
    indexing = sum(ran for name, ran in microseconds.items() if name.startswith("index")) / 1e6
    print(f"{megabytes:.0f} MB landed, and indexing did {megabytes / indexing:.1f} MB a CPU-second")


if __name__ == "__main__":
    main()
