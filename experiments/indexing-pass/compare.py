"""compare.py LOGS BUILD...: gives each file to every build in turn, on one processor."""

import os
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

logs, *builds = sys.argv[1:]
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
pipe = subprocess.PIPE
runs = [subprocess.Popen([build], stdin=pipe, stdout=pipe, text=True) for build in builds]
nanos: dict[str, list[int]] = defaultdict(lambda: [0] * len(runs))
sizes: dict[str, int] = defaultdict(int)
for turn, path in enumerate(sorted(path for path in Path(logs).rglob("*") if path.is_file())):
    rows, checksums = ["all", path.relative_to(logs).parts[0]], set()
    for at in [(turn + offset) % len(runs) for offset in range(len(runs))]:
        questions, answers = runs[at].stdin, runs[at].stdout
        assert questions and answers
        print(path, file=questions, flush=True)
        took, size, checksum = map(int, answers.readline().split())
        checksums.add(checksum)
        for row in rows:
            nanos[row][at] += took
    for row in rows:
        sizes[row] += size
    if len(checksums) > 1:
        print(f"the builds disagree on {path}")
for row, times in nanos.items():
    ratios = " ".join(f"{took / times[0]:.3f}" for took in times[1:])
    print(f"{row:12} {sizes[row] / 1e6:5.0f} MB, the first {times[0] / sizes[row]:6.2f} ns/B, then {ratios}")
