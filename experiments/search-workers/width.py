"""Times one hunt forced onto many workers while some of them are killed or paused.

usage: width.py PID_OF_SPOOR_UP SERVER QUERY WORKERS ROUNDS
"""

import contextlib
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
from pathlib import Path
from typing import Any

Answer = tuple[list[tuple[str, str, int]], dict[str, Any]]

up, server, query, width, rounds = sys.argv[1], sys.argv[2], sys.argv[3], int(sys.argv[4]), int(sys.argv[5])
headers = {"content-type": "application/json"}
if token := os.environ.get("SPOOR_TOKEN"):
    headers["authorization"] = f"Bearer {token}"
KEYS = ("elapsed_seconds", "workers", "hedges", "retries", "store_requests")
random.seed(1)


def children(parents: list[str]) -> list[str]:
    return subprocess.run(
        ["pgrep", "-P", ",".join(parents)], capture_output=True, text=True, check=False
    ).stdout.split()


def handles(pids: list[str]) -> list[int]:
    """Workers come and go by the thousand, so a process ID may be another's by the time that it is signalled."""
    opened = []
    for pid in pids:
        with contextlib.suppress(ProcessLookupError, FileNotFoundError):
            handle = os.pidfd_open(int(pid))
            parent = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()[1]
            opened += [handle] if parent in nodes else []
    return opened


def send(victims: list[int], number: int) -> None:
    for victim in victims:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(victim, number)


def strike(killed: list[int], paused: list[int]) -> None:
    send(killed, signal.SIGKILL)
    send(paused, signal.SIGSTOP)


def statistic(runs: list[Answer], key: str) -> list[float]:
    return [summary["stats"][key] for _, summary in runs]


def hunt(hedging: bool, faults: bool) -> Answer:
    workers = children(nodes)
    killed, paused = (len(workers) * n // 1000 if faults else 0 for n in (5, 20))
    victims = handles(random.sample(workers, killed + paused))
    harm = threading.Timer(0.05, strike, (victims[:killed], victims[killed:]))
    body = json.dumps({"query": query, "tuning": {"workers": width, "hedging": hedging}}).encode()
    harm.start()
    reply = urllib.request.urlopen(urllib.request.Request(server + "/api/v1/search", body, headers))
    events = [json.loads(line) for line in reply]
    harm.join()
    print(
        f"{len(workers)} processes before; faults {faults}:",
        events[-1]["status"],
        {key: events[-1]["stats"][key] for key in KEYS},
        file=sys.stderr,
    )
    time.sleep(1)
    send(victims[killed:], signal.SIGCONT)
    for victim in victims:
        os.close(victim)
    return [(e["source"], e["file"], e["record"]) for e in events if e["type"] == "line"], events[-1]


nodes = children([up])
warm_ups = [hunt(True, False) for _ in range(3)]
expected = warm_ups[0][0]
cases = {"healthy": (True, False), "faults, hedged": (True, True)}
results: dict[str, list[Answer]] = {name: [] for name in cases}
for _ in range(rounds):
    for name, case in cases.items():
        results[name].append(hunt(*case))
results["faults, not hedged"] = [hunt(False, True)]
for name, runs in results.items():
    medians = {key: round(statistics.median(statistic(runs, key)), 2) for key in KEYS}
    print(
        name,
        f"exact {sum(lines == expected for lines, _ in runs)}/{len(runs)}",
        runs[-1][1]["status"],
        medians,
        f"slowest {max(statistic(runs, 'elapsed_seconds')):.2f}",
    )
