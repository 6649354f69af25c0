"""Measures what a large watched list costs a node, and how soon a new entry alerts.

measure.py feed 5000000 > feed.csv
measure.py indexing SPOOR LOGS [--feed feed.csv] [--rules DIR]
measure.py updates SPOOR feed.csv
measure.py hunt SPOOR feed.csv indicators.json URL     # of `spoor-lab peak --hold`
"""

import argparse
import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

WORDS = ["login", "secure", "update", "mail", "cloud", "admin", "api", "cdn", "account", "windows", "index"]
SHARED_HOSTS = ["github.com", "drive.google.com", "s3.amazonaws.com", "cdn.discordapp.com"]


def write_feed(entries: int, seed: int) -> None:
    """Kinds in about the shares of public feeds, with everyday words and shared hosts among them."""
    dice = random.Random(seed)

    def letters() -> str:
        return "".join(dice.choices("abcdefghijklmnopqrstuvwxyz", k=dice.randint(7, 12)))

    def network() -> str:
        return f"{dice.randint(11, 126)}.{dice.randrange(256)}.{dice.randrange(256)}"

    def domain() -> str:
        return (
            f"{dice.choice(WORDS)}{dice.choice('-.')}{letters()}.{dice.choice(['com', 'net', 'ru', 'xyz'])}"
        )

    def url() -> str:
        if dice.random() < 0.2:
            return f"https://{dice.choice(SHARED_HOSTS)}/{letters()}/{dice.choice(WORDS)}.exe"
        return f"http://{domain()}/{dice.choice(WORDS)}/{dice.choice(WORDS)}.php"

    kinds: dict[str, tuple[int, Callable[[], str]]] = {
        "ip": (300, lambda: f"{network()}.{dice.randrange(256)}"),
        "cidr": (1, lambda: f"{network()}.0/{dice.randint(22, 28)}"),
        "domain": (250, domain),
        "url": (149, url),
        "sha256": (250, lambda: dice.randbytes(32).hex()),
        "md5": (50, lambda: dice.randbytes(16).hex()),
    }
    print("indicator,type,malware,first_seen,confidence")
    for kind in dice.choices(list(kinds), [share for share, _ in kinds.values()], k=entries):
        day = f"2026-{dice.randint(1, 12):02}-{dice.randint(1, 28):02}"
        print(f"{kinds[kind][1]()},{kind},family{dice.randrange(300)},{day},{dice.choice([50, 75, 100])}")


class Node:
    def __init__(self, program: str, folder: Path) -> None:
        with socket.create_server(("127.0.0.1", 0)) as free:
            address = f"127.0.0.1:{free.getsockname()[1]}"
        self.folder, self.client = folder, [program, f"--server=http://{address}"]
        options = [f"--index={folder}/index", f"--listen={address}", "--cores=4"]
        self.process = subprocess.Popen([program, "node", *options], stderr=subprocess.DEVNULL)

    def run(self, *arguments: str) -> str:
        return subprocess.run([*self.client, *arguments], check=True, capture_output=True, text=True).stdout

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def megabytes(self, name: str) -> int:
        return (
            int(Path(f"/proc/{self.process.pid}/status").read_text().split(f"{name}:")[1].split()[0]) // 1000
        )

    @contextmanager
    def measured(self, what: str) -> Iterator[None]:
        Path(f"/proc/{self.process.pid}/clear_refs").write_text("5")
        began, cpu = time.monotonic(), self.cpu_seconds()
        yield
        spent = f"{time.monotonic() - began:.1f} s, {self.cpu_seconds() - cpu:.1f} CPU s"
        time.sleep(5)
        memory = f"peak {self.megabytes('VmHWM')} MB, then {self.megabytes('VmRSS')} MB"
        print(f"{what}: {spent}, {memory}, load {os.getloadavg()[0]:.0f}", flush=True)

    def land(self, word: str) -> None:
        (self.folder / "live" / f"{word}.log").write_text(f"saw {word}\n")
        self.run("status", "--wait")


@contextmanager
def started(program: str) -> Iterator[Node]:
    with tempfile.TemporaryDirectory() as folder:
        node = Node(program, Path(folder))
        try:
            time.sleep(2)
            (node.folder / "live").mkdir()
            node.run("source", "add", "live", f"{folder}/live")
            with node.measured("idle"):
                node.land("first")
            yield node
        finally:
            node.process.terminate()
            node.process.wait()


def add_feed(node: Node, feed: str) -> None:
    with node.measured("first add, until a file is indexed"):
        node.run("list", "add", "feed", feed, "--watch")
        node.land("second")


def indexing(options: argparse.Namespace) -> None:
    with started(options.spoor) as node:
        if options.rules:
            subprocess.run([*node.client, "rule", "add", options.rules], check=False, capture_output=True)
        if options.feed:
            add_feed(node, options.feed)
        with node.measured("indexing"):
            node.run("source", "add", "logs", options.logs)
            node.run("status", "--wait")
        status = json.loads(node.run("status", "--json"))
        print(f"{status['log_bytes'] / 1e9:.2f} GB, {status['alerts_recorded']} alerts")


def updates(options: argparse.Namespace) -> None:
    with started(options.spoor) as node:
        add_feed(node, options.feed)
        print(node.run("list", "list", "--output=jsonl"), end="")
        new = node.folder / "new.csv"
        with open(options.feed) as old, new.open("w") as out:
            out.writelines(row for number, row in enumerate(old) if number % 1000 != 999)
            out.write("replaced.example.com,domain,family1,2026-01-01,50\n")
        with node.measured("the whole feed again, less 0.1% and with a new entry, until that alerts"):
            node.run("list", "add", "feed", str(new))
            node.land("replaced.example.com")
        new.write_text("appended.example.com\n")
        with node.measured("one entry appended, until it alerts"):
            node.run("list", "add", "feed", str(new), "--append")
            node.land("appended.example.com")
        if len(node.run("alerts", "--output=jsonl").splitlines()) != 2:
            sys.exit("the new entries did not alert once each")


def hunt(options: argparse.Namespace) -> None:
    """Hunts the feed back, with some planted values, and checks the alerts of those."""
    planted = json.loads(Path(options.indicators).read_text())
    random.Random(1).shuffle(planted)
    lines: dict[str, int] = {}
    for hits, count in {1: 1000, 20: 100, 1000: 2, 10000: 1}.items():
        values = [it["value"] for it in planted if it["hits"] == hits and it["kind"] != "substring"]
        lines |= dict.fromkeys(values[:count], hits)
    client = [options.spoor, f"--server={options.url}"]
    with tempfile.NamedTemporaryFile("w", suffix=".csv") as feed:
        feed.write(Path(options.feed).read_text() + "".join(f"{value},,,,\n" for value in lines))
        feed.flush()
        began = time.monotonic()
        subprocess.run(
            [*client, "list", "add", "feed", feed.name, "--watch", "--retro=9000d", "--wait"], check=True
        )
        print(f"hunted in {time.monotonic() - began:.1f} s, load {os.getloadavg()[0]:.0f}")
    alerts = subprocess.check_output([*client, "alerts", "--output=jsonl", "--limit=1000000"]).splitlines()
    found: Counter[str] = Counter()
    for alert in map(json.loads, alerts):
        found[alert["indicator"]] += alert["flood"]["count"] if alert.get("flood") else 1
    wrong = sum(found[value] != hits for value, hits in lines.items())
    print(f"{len(alerts)} alerts; {wrong} of {len(lines)} planted values have a wrong count")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("feed")
    command.add_argument("entries", type=int)
    command.add_argument("--seed", type=int, default=1)
    command.set_defaults(run=lambda options: write_feed(options.entries, options.seed))
    arguments = {
        indexing: ["logs", "--feed", "--rules"],
        updates: ["feed"],
        hunt: ["feed", "indicators", "url"],
    }
    for run, names in arguments.items():
        command = commands.add_parser(run.__name__)
        for name in ["spoor", *names]:
            command.add_argument(name)
        command.set_defaults(run=run)
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
