"""Lands 230 small files a second on four nodes, samples the cluster, and checks the final counts."""

import gzip
import http.client
import json
import os
import random
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path
from typing import Any

programs, scratch, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3])
RATE, SOURCES, LINES, WRITERS, ALERT_EVERY = 230, 8, 20, 96, 23
FILES = RATE * seconds
epoch: float
searchable: list[float] = []
wrong: list[tuple[int, dict[str, Any]]] = []


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


store_port, ports = free_port(), [free_port() for _ in range(4)]
env = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{store_port}",
    "AWS_ACCESS_KEY_ID": "any",
    "AWS_SECRET_ACCESS_KEY": "any",
    "SPOOR_SERVER": f"http://127.0.0.1:{ports[0]}",
}
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def start(name: str, program: str, *args: str) -> subprocess.Popen[bytes]:
    with open(f"{scratch}/{name}.log", "w") as log:
        return subprocess.Popen([f"{programs}/{program}", *args], env=env, stdout=log, stderr=log)


def spoor(*args: str) -> None:
    subprocess.run([f"{programs}/spoor", *args], env=env, check=True, stdout=subprocess.DEVNULL)


def api(path: str, body: dict[str, str] | None = None) -> list[dict[str, Any]]:
    url = f"http://127.0.0.1:{random.choice(ports)}/api/v1/{path}"
    return [json.loads(line) for line in direct.open(url, json.dumps(body).encode() if body else None, 120)]


def content(n: int) -> bytes:
    at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(epoch + n / RATE))
    lines = (
        {
            "time": at,
            "file": f"f{n}x",
            "ip": f"10.{n % 250}.{i}.{n % 241}",
            "id": os.urandom(8).hex(),
            "action": "evil" if i == 0 and n % ALERT_EVERY == 0 else "fine",
        }
        for i in range(LINES)
    )
    return gzip.compress("".join(json.dumps(line) + "\n" for line in lines).encode(), 1)


def probe(n: int) -> None:
    landed = time.time()
    while len(answer := api("search", {"query": f"f{n}x"})) < LINES:
        time.sleep(0.25)
    searchable.append(time.time() - landed)
    if sum(event["type"] == "line" for event in answer) != LINES or answer[-1].get("status") != "complete":
        wrong.append((n, answer[-1]))


def write(first: int) -> None:
    connection = http.client.HTTPConnection("127.0.0.1", store_port)
    for n in range(first, FILES, WRITERS):
        time.sleep(max(0, epoch + n / RATE - time.time()))
        key, body = f"/logs/s{n % SOURCES}/2026/03/01/{n:07}.json.gz", content(n)
        while True:
            try:
                connection.request("PUT", key, body)
                reply = connection.getresponse()
                reply.read()
                if reply.status == 200:
                    break
            except OSError:
                connection.close()
        if n % 691 == 0:
            threading.Thread(target=probe, args=(n,)).start()


def resident_mb(process: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{process.pid}/statm").read_text().split()[1]) * 4096 // 10**6


def quantiles(values: list[float]) -> dict[float, float]:
    values = sorted(values)
    return {q: round(values[min(len(values) - 1, int(q * len(values)))], 2) for q in (0.5, 0.99, 1)}


store = start(
    "store",
    "spoor-lab",
    "store",
    "--dir",
    f"{scratch}/objects",
    "--listen",
    f"127.0.0.1:{store_port}",
    "--latency",
    "s3",
    "--error-rate",
    "0.01",
)
time.sleep(1)
nodes = [
    start(
        f"node{port}",
        "spoor",
        "node",
        "--index",
        "s3://index",
        "--listen",
        f"127.0.0.1:{port}",
        "--cores",
        "2",
    )
    for port in ports
]
try:
    time.sleep(5)
    Path(scratch, "rule.yml").write_text("id: evil\ntitle: evil\nquery: evil\n")
    spoor("rule", "add", f"{scratch}/rule.yml")
    for source in range(SOURCES):
        spoor("source", "add", f"s{source}", f"s3://logs/s{source}")
    epoch, lags = time.time(), []
    writers = [threading.Thread(target=write, args=(first,), daemon=True) for first in range(WRITERS)]
    for writer in writers:
        writer.start()
    while any(writer.is_alive() for writer in writers):
        status = api("status")[0]
        lags.append(status["lag_seconds"])
        sample = {name: status[name] for name in ("lag_seconds", "segments", "merge_debt", "files_indexed")}
        print(
            json.dumps({"at": round(time.time() - epoch), **sample, "mb": [*map(resident_mb, nodes)]}),
            flush=True,
        )
        time.sleep(1)
    took = time.time() - epoch
    spoor("status", "--wait")
    alerts = [alert["id"] for alert in api(f"alerts?limit={FILES}")]
    print(
        json.dumps(
            {
                "seconds": took,
                "lag": quantiles(lags),
                "searchable": quantiles(searchable),
                "probes": len(searchable),
                "wrong": wrong,
                "files": [api("status")[0]["files_indexed"], FILES],
                "lines": [api("search", {"query": "fine OR evil | count"})[-2:], FILES * LINES],
                "alerts": [len(alerts), len(set(alerts)), -(-FILES // ALERT_EVERY)],
            }
        ),
        flush=True,
    )
finally:
    for process in nodes + [store]:
        process.kill()
