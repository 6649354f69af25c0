"""Starts a stand-in store and a node, and watches what Spoor's processes use."""

import contextlib
import os
import pathlib
import re
import subprocess
import tempfile
import threading
import time


def family(pid):
    """The process and all its descendants."""
    members = [pid]
    for member in members:
        with contextlib.suppress(OSError):
            for children in pathlib.Path(f"/proc/{member}/task").glob("*/children"):
                members += map(int, children.read_text().split())
    return members


def read_each(pids, name):
    for pid in pids:
        with contextlib.suppress(OSError):
            yield pathlib.Path(f"/proc/{pid}/{name}").read_text()


def cpu_seconds(pid):
    """Children that have ended count too."""
    ticks = (stat.rpartition(")")[2].split()[11:15] for stat in read_each(family(pid), "stat"))
    return sum(int(count) for four in ticks for count in four) / os.sysconf("SC_CLK_TCK")


class PeakMemory(threading.Thread):
    """The most private memory that a process's descendants, and optionally it, held at once, in GB."""

    def __init__(self, pid, itself):
        super().__init__()
        self.pid, self.skipped, self.gb, self.over = pid, 0 if itself else 1, 0, threading.Event()

    def run(self):
        while True:
            statuses = "".join(read_each(family(self.pid)[self.skipped :], "status"))
            kib = sum(map(int, re.findall(r"RssAnon:\s+(\d+)", statuses)))
            self.gb = max(self.gb, kib * 1024 / 1e9)
            if self.over.wait(0.25):
                return

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self.over.set()
        self.join()


@contextlib.contextmanager
def server(command, log, env=None):
    """Yields the process and the URL that it announces."""
    with open(log, "w") as output:
        process = subprocess.Popen(command, stdout=output, stderr=output, env=env)
    try:
        while not (url := re.search(r"listening on (\S+)\n", log.read_text())):
            assert process.poll() is None, log.read_text()
            time.sleep(0.02)
        yield process, url[1]
    finally:
        process.terminate()
        process.wait()


class Node:
    def __init__(self, spoor, pid, env, store):
        self.spoor, self.pid, self.env, self.store = spoor, pid, env, store

    def run(self, *args, check=True):
        done = subprocess.run([self.spoor, *args], env=self.env, capture_output=True, timeout=300)
        assert not (check and done.returncode), (args, done.stderr[-300:])
        return done.stdout

    def index(self, logs):
        for source in sorted(folder.name for folder in logs.iterdir() if folder.is_dir()):
            self.run("source", "add", source, f"s3://logs/{source}")
        self.run("status", "--wait")


@contextlib.contextmanager
def node_over(logs, spoor, lab, *node_args):
    """A new node with an empty index, whose store holds `logs` and adds no latency."""
    with tempfile.TemporaryDirectory() as scratch:
        scratch = pathlib.Path(scratch)
        options = ["--dir", scratch / "store", "--listen", "127.0.0.1:0", "--latency", "none"]
        with server([lab, "store", *options, f"--preload=logs={logs}"], scratch / "store.log") as (_, store):
            env = dict(AWS_ENDPOINT_URL=store, AWS_REGION="us-east-1", HOME=str(scratch), NO_PROXY="*")
            env |= dict(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any")
            command = [spoor, "node", "--index", "s3://index", "--listen", "127.0.0.1:0", *node_args]
            with server(command, scratch / "node.log", env) as (process, url):
                yield Node(spoor, process.pid, env | dict(SPOOR_SERVER=url), store)
