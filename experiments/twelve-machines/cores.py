#!/usr/bin/env python3
"""Prints, ten times a second, the processor time of a node's threads by name, and of its cores by state.

Usage: cores.py PID SECONDS. `timeline.py` reads the output.
"""

import json
import os
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def threads_of(pid: str) -> dict[Path, str]:
    """Those of its child processes are all called `worker`."""
    threads: dict[Path, str] = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            threads[task] = (task / "comm").read_text().strip()
            for child in (task / "children").read_text().split():
                threads |= dict.fromkeys(Path(f"/proc/{child}/task").iterdir(), "worker")
    return threads


def main() -> None:
    pid, end = sys.argv[1], time.time() + float(sys.argv[2])
    cores = {f"cpu{number}" for number in os.sched_getaffinity(int(pid))}
    earlier: dict[Path, int] = {}
    while time.time() < end:
        ran: Counter[str] = Counter()
        for task, name in threads_of(pid).items():
            with suppress(OSError, IndexError):
                nanoseconds = int((task / "schedstat").read_text().split()[0])
                ran[name] += (nanoseconds - earlier.get(task, 0)) // 1000
                earlier[task] = nanoseconds
        rows = [row for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in cores]
        ticks = {state: sum(int(row[nth + 1]) for row in rows) for nth, state in enumerate(STATES)}
        print(json.dumps({"at": time.time(), "microseconds": +ran, "ticks": ticks}))
        time.sleep(0.1)


if __name__ == "__main__":
    main()
