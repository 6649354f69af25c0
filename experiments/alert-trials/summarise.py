#!/usr/bin/env python3
"""Joins the outputs of one design's runs. Waits are of each byte, since alerts follow bytes.

Usage: summarise.py OUTPUT...
"""

import re
import sys
from bisect import bisect_left
from itertools import accumulate
from pathlib import Path
from statistics import mean


def files_in(output: str) -> list[tuple[float, int]]:
    return [(float(wait), int(size)) for size, wait in re.findall(r"FILE (\d+) (\S+)", output)]


def quantile(files: list[tuple[float, int]], share: float) -> float:
    files = sorted(files)
    so_far = list(accumulate(size for _, size in files))
    return round(files[bisect_left(so_far, share * so_far[-1])][0], 2)


def main() -> None:
    outputs = [Path(path).read_text() for path in sys.argv[1:]]
    files = files_in("".join(outputs))
    print("p50, p90, p99:", *(quantile(files, share) for share in (0.5, 0.9, 0.99)))
    print("p99 by run:", *(quantile(files_in(output), 0.99) for output in outputs))
    print("mean of files over 500 MB:", round(mean(wait for wait, size in files if size > 5e8), 2))
    print("p99 of files under 5 MB:", quantile([(wait, 1) for wait, size in files if size < 5e6], 0.99))
    print("CPU, ms:", sum(map(int, re.findall(r"CPU (\d+)", "".join(outputs)))))


if __name__ == "__main__":
    main()
