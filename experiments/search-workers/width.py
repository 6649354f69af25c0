"""Times one hunt forced onto many workers while some of them are killed or paused.

usage: width.py PID_OF_SPOOR_UP SERVER QUERY WORKERS ROUNDS
"""

import json
import os
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
import urllib.request
from typing import Any

Answer = tuple[list[tuple[str, str, int]], dict[str, Any]]

up, server, query, width, rounds = sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]), int(sys.argv[5])
headers = {"content-type": "application/json"}
if token := os.environ.get("SPOOR_TOKEN"):
    headers["authorization"] = f"Bearer {token}"
random.seed(1)


def children(parents: list[str]) -> list[str]:
    return subprocess.run(
        ["pgrep", "-P", ",".join(parents)], capture_output=True, text=True, check=False
    ).stdout.split()


def send(pids: list[str], number: int) -> None:
    for pid in pids:
        try:
            os.kill(int(pid), number)
        except ProcessLookupError:
            pass


def strike(killed: list[str], paused: list[str]) -> None:
    send(killed, signal.SIGKILL)
    send(paused, signal.SIGSTOP)


def statistic(runs: list[Answer], key: str) -> list[float]:
    return [summary["stats"][key] for _, summary in runs]


def hunt(hedging: bool, faults: bool) -> Answer:
    workers = children(children([up]))
    killed, paused = (len(workers) * n // 1000 if faults else 0 for n in (5, 20))
    victims = random.sample(workers, killed + paused)
    harm = threading.Timer(0.05, strike, (victims[:killed], victims[killed:]))
    body = json.dumps({"query": query, "tuning": {"workers": width, "hedging": hedging}}).encode()
    harm.start()
    reply = urllib.request.urlopen(urllib.request.Request(server + "/api/v1/search", body, headers))
    events = [json.loads(line) for line in reply]
    harm.join()
    time.sleep(1)
    send(victims[killed:], signal.SIGCONT)
    return [(e["source"], e["file"], e["record"]) for e in events if e["type"] == "line"], events[-1]


warm_ups = [hunt(True, False) for _ in range(3)]
expected = warm_ups[0][0]
cases = {"healthy": (True, False), "faults, hedged": (True, True)}
results: dict[str, list[Answer]] = {name: [] for name in cases}
for _ in range(rounds):
    for name, case in cases.items():
        results[name].append(hunt(*case))
results["faults, not hedged"] = [hunt(False, True)]
for name, runs in results.items():
    medians = {
        key: round(statistics.median(statistic(runs, key)), 2)
        for key in ("elapsed_seconds", "workers", "hedges", "retries", "store_requests")
    }
    print(
        name,
        f"exact {sum(lines == expected for lines, _ in runs)}/{len(runs)}",
        runs[-1][1]["status"],
        medians,
        f"slowest {max(statistic(runs, 'elapsed_seconds')):.2f}",
    )
