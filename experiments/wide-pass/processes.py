"""Starts a stand-in store and a node, and watches what Spoor's processes use."""

import contextlib
import os
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

Argument = str | Path


def family(pid: int) -> list[int]:
    """The process and all its descendants."""
    members = [pid]
    for member in members:
        with contextlib.suppress(OSError):
            for children in Path(f"/proc/{member}/task").glob("*/children"):
                members += map(int, children.read_text().split())
    return members


def read_each(pids: list[int], name: str) -> Iterator[str]:
    for pid in pids:
        with contextlib.suppress(OSError):
            yield Path(f"/proc/{pid}/{name}").read_text()


def cpu_seconds(pid: int) -> float:
    """Children that have ended count too."""
    ticks = (stat.rpartition(")")[2].split()[11:15] for stat in read_each(family(pid), "stat"))
    return sum(int(count) for four in ticks for count in four) / os.sysconf("SC_CLK_TCK")


class PeakMemory(threading.Thread):
    """The most private memory that a process's descendants, and optionally it, held at once, in GB."""

    def __init__(self, pid: int, itself: bool) -> None:
        super().__init__()
        self.pid = pid
        self.skipped = 0 if itself else 1
        self.gb = 0.0
        self.over = threading.Event()

    def run(self) -> None:
        while True:
            statuses = "".join(read_each(family(self.pid)[self.skipped :], "status"))
            kib = sum(map(int, re.findall(r"RssAnon:\s+(\d+)", statuses)))
            self.gb = max(self.gb, kib * 1024 / 1e9)
            if self.over.wait(0.25):
                return

    def __enter__(self) -> Self:
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.over.set()
        self.join()


@contextlib.contextmanager
def server(command: Sequence[Argument], log: Path, env: dict[str, str]) -> Iterator[tuple[int, str]]:
    """Yields the process's ID and the URL that it announces."""
    with open(log, "w") as output:
        process = subprocess.Popen(command, stdout=output, stderr=output, env=env)
    try:
        while not (url := re.search(r"listening on (\S+)\n", log.read_text())):
            assert process.poll() is None, log.read_text()
            time.sleep(0.02)
        yield process.pid, url[1]
    finally:
        process.terminate()
        process.wait()


@dataclass
class Node:
    spoor: Path
    pid: int
    env: dict[str, str]
    store: str

    def run(self, *args: Argument, check: bool = True) -> bytes:
        done = subprocess.run(
            [self.spoor, *args], env=self.env, capture_output=True, timeout=300, check=False
        )
        assert not (check and done.returncode), (args, done.stderr[-300:])
        return done.stdout

    def index(self, logs: Path) -> None:
        for source in sorted(folder.name for folder in logs.iterdir() if folder.is_dir()):
            self.run("source", "add", source, f"s3://logs/{source}")
        self.run("status", "--wait")


@contextlib.contextmanager
def node_over(logs: Path, spoor: Path, lab: Path, *node_args: str) -> Iterator[Node]:
    """A new node with an empty index, whose store holds `logs` and adds no latency."""
    with tempfile.TemporaryDirectory() as scratch:
        options = ["--dir", f"{scratch}/store", "--listen", "127.0.0.1:0", "--latency", "none"]
        with server([lab, "store", *options, f"--preload=logs={logs}"], Path(scratch, "store.log"), {}) as (
            _,
            store,
        ):
            env = {"AWS_ENDPOINT_URL": store, "AWS_REGION": "us-east-1", "HOME": scratch, "NO_PROXY": "*"}
            env |= {"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"}
            command = [str(spoor), "node", "--index", "s3://index", "--listen", "127.0.0.1:0", *node_args]
            with server(command, Path(scratch, "node.log"), env) as (pid, url):
                yield Node(spoor, pid, env | {"SPOOR_SERVER": url}, store)
