"""Starts many one-core nodes at once on this machine, and reports what being a cluster costs them."""

import gzip
import http.client
import json
import os
import socket
import statistics
import subprocess
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

programs, scratch, count, sources = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]), int(sys.argv[4])
RATE, SECONDS = 70, 15


def free_ports(wanted: int) -> list[int]:
    """From below the range that outgoing connections use, since the nodes make thousands."""
    found: list[int] = []
    for port in range(20_000, 30_000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        found.append(port)
        if len(found) == wanted:
            break
    return found


store_port, *ports = free_ports(count + 1)
env = {
    "AWS_ENDPOINT_URL": f"http://127.0.0.1:{store_port}",
    "AWS_ACCESS_KEY_ID": "any",
    "AWS_SECRET_ACCESS_KEY": "any",
    "TMPDIR": str(scratch),
}
direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
running: list[subprocess.Popen[bytes]] = []


def start(name: str, program: str, *args: str) -> subprocess.Popen[bytes]:
    with open(scratch / f"{name}.log", "w") as log:
        running.append(subprocess.Popen([f"{programs}/{program}", *args], env=env, stdout=log, stderr=log))
    return running[-1]


def ask(port: int, path: str, body: object = None) -> dict[str, Any]:
    data = json.dumps(body).encode() if body else None
    answer: dict[str, Any] = json.load(direct.open(f"http://127.0.0.1:{port}/{path}", data, 60))
    return answer


def status() -> dict[str, Any]:
    return ask(ports[0], "api/v1/status")


def store_requests() -> dict[str, int]:
    def flatten(name: str, value: object) -> list[tuple[str, int]]:
        if isinstance(value, dict):
            return [leaf for key, inner in value.items() for leaf in flatten(f"{name} {key}".strip(), inner)]
        return [(name, value)] if isinstance(value, int) else []

    return {name: n for name, n in flatten("", ask(store_port, "_lab/stats")) if "bytes" not in name}


def report(phase: str, **figures: object) -> None:
    print(json.dumps({"phase": phase, **figures}), flush=True)


def start_together(phase: str) -> dict[int, subprocess.Popen[bytes]]:
    began, before = time.time(), store_requests()
    options = ["--index", "s3://index", "--cores", "1"]
    nodes = {
        port: start(str(port), "spoor", "node", "--listen", f"127.0.0.1:{port}", *options) for port in ports
    }
    while time.time() < began + 60:
        try:
            if len(status()["nodes"]) == count:
                break
        except OSError:
            pass
        time.sleep(0.3)
    seconds = time.time() - began
    time.sleep(3)
    terms = sum((scratch / f"{port}.log").read_text().count('"leading the catalog') for port in ports)
    requests = {name: n - before.get(name, 0) for name, n in store_requests().items()}
    busy = {name: n for name, n in requests.items() if n > 200}
    report(phase, listed=len(status()["nodes"]), seconds=round(seconds, 1), leaders=terms, requests=busy)
    return nodes


def usage(node: subprocess.Popen[bytes]) -> tuple[float, int, float]:
    """CPU seconds, open descriptors and private megabytes."""
    fields = Path(f"/proc/{node.pid}/stat").read_text().rsplit(")", 1)[1].split()
    _, resident, shared, *_ = map(int, Path(f"/proc/{node.pid}/statm").read_text().split())
    cpu = (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return cpu, len(os.listdir(f"/proc/{node.pid}/fd")), (resident - shared) * 4096 / 1e6


def land(number: int) -> None:
    now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    lines = "".join(json.dumps({"time": now, "file": number, "line": line}) + "\n" for line in range(20))
    connection = http.client.HTTPConnection("127.0.0.1", store_port)
    connection.request("PUT", f"/logs/s{number % sources}/{number:08}.json.gz", gzip.compress(lines.encode()))
    connection.getresponse().read()
    connection.close()


def measure(phase: str, nodes: dict[int, subprocess.Popen[bytes]], rate: int) -> None:
    before, requests, began = (
        {port: usage(node) for port, node in nodes.items()},
        store_requests(),
        time.time(),
    )
    with ThreadPoolExecutor(32) as writers:
        for number in range(rate * SECONDS):
            time.sleep(max(0.0, began + number / rate - time.time()))
            writers.submit(land, number)
    time.sleep(max(0.0, began + SECONDS - time.time()))
    seconds, now = time.time() - began, status()
    rows = {port: ((after := usage(node))[0] - before[port][0], *after[1:]) for port, node in nodes.items()}
    leader = next(int(node["address"].rsplit(":", 1)[1]) for node in now["nodes"] if node["leader"])
    of_leader = rows.pop(leader)

    def shown(cpu: float, descriptors: float, megabytes: float) -> str:
        return f"{cpu / seconds:.3f} cores, {descriptors:.0f} descriptors, {megabytes:.0f} MB"

    per_second = {name: round((n - requests.get(name, 0)) / seconds) for name, n in store_requests().items()}
    report(
        phase,
        leader=shown(*of_leader),
        mean=shown(*map(statistics.mean, zip(*rows.values(), strict=True))),
        most=shown(*map(max, zip(*rows.values(), strict=True))),
        lag=round(now["lag_seconds"], 1),
        listed=len(now["nodes"]),
        requests_per_second={name: n for name, n in per_second.items() if n > 20},
    )


try:
    start(
        "store",
        "spoor-lab",
        "store",
        "--dir",
        str(scratch / "objects"),
        "--listen",
        f"127.0.0.1:{store_port}",
    )
    time.sleep(0.5)
    cluster = start_together("first start")
    with ThreadPoolExecutor(16) as adders:
        wanted = [{"name": f"s{n}", "url": f"s3://logs/s{n}"} for n in range(sources)]
        list(adders.map(lambda source: ask(ports[0], "api/v1/sources", source), wanted))
    measure("idle", cluster, 0)
    measure("landing", cluster, RATE)
    for process in cluster.values():
        process.kill()
    for process in cluster.values():
        process.wait()
    start_together("start after a power cut")
finally:
    for process in running:
        process.kill()
