"""compare.py LOGS BUILD...: gives each file to every build in turn, on one processor."""

import os
import subprocess
import sys
from pathlib import Path

logs, *builds = sys.argv[1:]
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
pipe = subprocess.PIPE
runs = [subprocess.Popen([build], stdin=pipe, stdout=pipe, text=True) for build in builds]
nanos, total = [0] * len(runs), 0
for turn, path in enumerate(sorted(path for path in Path(logs).rglob("*") if path.is_file())):
    for at in [(turn + offset) % len(runs) for offset in range(len(runs))]:
        questions, answers = runs[at].stdin, runs[at].stdout
        assert questions and answers
        print(path, file=questions, flush=True)
        took, size = map(int, answers.readline().split())
        nanos[at] += took
    total += size
for build, took in zip(builds, nanos, strict=True):
    print(f"{build}: {took / total:.3f} ns/B, {took / nanos[0]:.3f} of the first")
