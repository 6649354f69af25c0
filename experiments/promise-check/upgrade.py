#!/usr/bin/env python3
"""Checks scheduled rules, lists and growing logs while nodes are upgraded, taken back and upgraded again. See README.md."""

import argparse
import itertools
import json
import random
import signal
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import schedules
from schedules import RULES, SIGHTINGS, Json, seconds

# Each step gives a node a release. A restart hands the lead to another node, so each release leads the other.
STEPS = [
    (0, "new"),
    (1, "new"),
    (2, "old"),
    (0, "old"),
    (1, "old"),
    (2, "new"),
    (1, "new"),
    (0, "old"),
    (0, "new"),
]
GROWING = ("grown-local", "grown-object")
LISTS = {"plain": "198.51.100", "stix": "203.0.113"}
ENTRIES_MAX = 120


@dataclass
class Record(schedules.Record):
    new_format_at: float = 0
    grown: dict[str, list[str]] = field(default_factory=dict)
    shown: dict[str, list[str]] = field(default_factory=dict)
    entries: int = 0
    hunts: dict[str, int] = field(default_factory=dict)
    failed: list[Json] = field(default_factory=list)
    wrong: list[str] = field(default_factory=list)


def feed(name: str, entries: int) -> bytes:
    addresses = [f"{LISTS[name]}.{n}" for n in range(entries)]
    if name == "plain":
        return "".join(f"{it}\n" for it in addresses).encode()
    indicator = {"type": "indicator", "pattern_type": "stix"}
    objects = [
        indicator | {"id": f"indicator--{it}", "pattern": f"[ipv4-addr:value = '{it}']"} for it in addresses
    ]
    return json.dumps({"type": "bundle", "id": "bundle--1", "objects": objects}).encode()


class Recorder(schedules.Recorder):
    record: Record

    def __init__(self, cluster: schedules.Cluster, seed: int, releases: dict[str, Path]) -> None:
        super().__init__(cluster, seed)
        self.record, self.releases = Record(grown={it: [] for it in GROWING}), releases
        self.local = cluster.folder / "local"

    def replace_nodes(self, pause: float, stop: signal.Signals) -> None:
        cluster = self.cluster
        first_format = cluster.call("GET", "/status")[0]["format"]
        for node, release in STEPS:
            time.sleep(pause)
            if cluster.call("GET", "/status")[0]["format"] != first_format:
                raise RuntimeError("the format rose while a node of the old release ran")
            address, cluster.programs = cluster.nodes[node], self.releases[release]
            cluster.processes[address].send_signal(stop)
            cluster.processes[address].wait()
            cluster.start(address)
            cluster.insist("GET", [f"http://{address}/readyz"])
            self.record.faults.append({"at": time.time(), "fault": f"to the {release} release"})
        while cluster.call("GET", "/status")[0]["format"] == first_format:
            time.sleep(1)
        self.record.new_format_at = time.time()
        time.sleep(4 * pause)

    def add_lists(self) -> None:
        """Each file is given whole, with one entry more, to a node of either release."""
        self.record.entries = min(self.record.entries + 1, ENTRIES_MAX)
        for name in LISTS:
            nodes = random.sample(self.cluster.nodes, len(self.cluster.nodes))
            urls = [f"http://{it}/api/v1/lists/{name}?watch=true&retro=30d" for it in nodes]
            self.cluster.insist("PUT", urls, feed(name, self.record.entries))

    def update_lists(self) -> None:
        while not self.over.wait(3):
            self.add_lists()

    def grow(self, source: str) -> None:
        """Its lines state no time. Some name an address that a list will only have later."""
        chance, lines = random.Random(f"{self.seed} {source}"), self.record.grown[source]
        while not self.over.wait(chance.uniform(0.5, 1.5)):
            address = f"{chance.choice(list(LISTS.values()))}.{chance.randrange(self.record.entries + 10)}"
            lines.append(f"intruder reached {address} try{len(lines)}")
            if source == "grown-local":
                with open(self.local / "app.log", "a") as log:
                    log.write(f"{lines[-1]}\n")
            else:
                url = f"http://{self.cluster.store}/logs/{source}/app.log"
                self.cluster.insist("PUT", [url], "".join(f"{it}\n" for it in lines).encode())

    def search(self, source: str) -> tuple[list[str], Json]:
        *events, summary = self.cluster.call("POST", "/search", {"query": "intruder", "sources": [source]})
        return [it["raw"] for it in events if it["type"] == "line"], summary

    def hunt(self) -> None:
        """No answer has a line twice, and a complete one has all that an earlier one had."""
        seen, hunts = {it: set[str]() for it in GROWING}, Counter[str]()
        for source in itertools.takewhile(lambda _: not self.over.wait(0.5), itertools.cycle(GROWING)):
            lines, summary = self.search(source)
            hunts[f"{source}: {sorted({it['reason'] for it in summary['uncovered']}) or 'complete'}"] += 1
            if len(set(lines)) < len(lines) or (
                summary["status"] == "complete" and seen[source] - set(lines)
            ):
                self.record.wrong.append(f"a hunt in {source} at {time.time()} doubled or lost lines")
            seen[source] |= set(lines)
        self.record.hunts = dict(hunts)

    def prepare(self) -> None:
        super().prepare()
        self.local.mkdir()
        for name, url in zip(GROWING, (str(self.local), f"s3://logs/{GROWING[1]}/"), strict=True):
            self.cluster.call("POST", "/sources", {"name": name, "url": url})
        self.cluster.call("POST", "/rules", {"files": [{"text": "id: intruder\nquery: intruder\n"}]})
        self.add_lists()
        self.cluster.call("GET", "/status?wait=true")

    def play(self, pause: float, stop: signal.Signals) -> Record:
        self.prepare()
        with ThreadPoolExecutor(16) as pool:
            jobs = [pool.submit(self.land, source) for source in schedules.SOURCES]
            jobs += [pool.submit(self.grow, source) for source in GROWING]
            jobs += [
                pool.submit(job) for job in (self.update_lists, self.hunt, self.change_rules, self.watch)
            ]
            try:
                self.replace_nodes(pause, stop)
            finally:
                self.over.set()
        for job in jobs:
            job.result()
        self.cluster.call("GET", "/status?wait=true")
        # Reopened periods and retro-hunts take their turns.
        time.sleep(20)
        self.settle()
        self.record.shown = {source: self.search(source)[0] for source in GROWING}
        self.record.failed = self.cluster.call("GET", "/files?state=failed")
        return self.record


def judge_periods(name: str, record: Record) -> Iterator[str]:
    """Nothing alerts twice in a period. Late files may be missed only until the new format is in force."""
    rule, found = RULES[name], defaultdict(list)

    def key(row: Json) -> object:
        return row.get(rule.key)

    for alert in record.alerts:
        if alert["rule"] == name:
            found[seconds(alert["period"]["to"])].append(key(json.loads(alert["raw"])))
    for end in range(int(record.saved[1]) + 2, int(record.through) + 1):
        if end % rule.every == 0:
            answers = [
                {key(json.loads(row)) for row in it} for it in schedules.verdicts(rule, end, record.files)
            ]
            owed = answers[-1] if end > record.new_format_at else set.intersection(*answers)
            keys = found[end]
            if len(set(keys)) < len(keys) or not owed <= set(keys) <= set.union(*answers):
                yield f"{name} at {end} gave {keys}, where {owed} is owed"


def judge(record: Record) -> Iterator[str]:
    yield from record.wrong
    yield from schedules.unfinished(record)
    for name, sources in SIGHTINGS.items():
        yield from schedules.judge_sightings(name, sources, record)
    for name in RULES:
        yield from judge_periods(name, record)
    owed: Counter[tuple[str, str, str]] = Counter()
    for source, lines in record.grown.items():
        if sorted(lines) != sorted(record.shown[source]):
            yield f"{source} has {len(lines)} lines, and shows {len(record.shown[source])}"
        for line in lines:
            network, _, host = line.split()[2].rpartition(".")
            lists = [f"list/{it}" for it in LISTS if LISTS[it] == network and int(host) < record.entries]
            owed.update((rule, source, line) for rule in ["intruder", *lists])
    raised = Counter((it["rule"], it["source"], it["raw"]) for it in record.alerts if it["source"] in GROWING)
    yield from (f"no alert: {it}" for it in owed - raised)
    yield from (f"an alert too many: {it}" for it in raised - owed)
    texts = {alert["id"]: alert["raw"] for alert in record.alerts}
    yield from (f"{id} changed" for id, seen in record.glimpses.items() if seen != [texts.get(id)])
    if lost := schedules.undelivered(record):
        yield f"{len(lost)} alerts were not delivered, such as {min(lost)}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="folder for the record and the logs")
    parser.add_argument(
        "--old", type=Path, help="has the last release's spoor and spoor-lab; without it, judge again"
    )
    parser.add_argument("--new", type=Path, help="has this tree's spoor")
    parser.add_argument("--port", type=int, default=11_000, help="the first of five free ports")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--pause", type=float, default=12, help="seconds between two replacements")
    parser.add_argument(
        "--kill", action="store_true", help="kill each node, and do not let it stop in good order"
    )
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    path = args.out / "record.json"
    if args.old:
        args.out.mkdir(parents=True)
        releases = {"old": args.old.resolve(), "new": args.new.resolve()}
        cluster = schedules.Cluster(releases["old"], args.out.resolve(), args.port)
        try:
            stop = signal.SIGKILL if args.kill else signal.SIGTERM
            record = Recorder(cluster, args.seed, releases).play(args.pause, stop)
        finally:
            cluster.stop()
        path.write_text(json.dumps(vars(record)))
    record = Record(**json.loads(path.read_text()))
    print(f"{len(record.files)} files; faults: {dict(Counter(it['fault'] for it in record.faults))}")
    print(f"hunts: {record.hunts}; alerts: {dict(Counter(it['rule'] for it in record.alerts))}")
    print(f"failed files: {len(record.failed)}")
    failures = [f"VIOLATED: {violation}" for violation in judge(record)]
    print("\n".join(failures) or "Every promise was kept.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
