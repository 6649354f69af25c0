#!/usr/bin/env python3
"""Checks scheduled rules and first sightings on three nodes that are killed and paused. See README.md."""

import argparse
import gzip
import http.client
import itertools
import json
import math
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from datetime import UTC, datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

Json = dict[str, Any]
Oracle = Callable[[list[Json], int], list[Json]]

SOURCES = ("web", "mail", "flaky")
DELAY = 1
SILENCE = 6
# A quiet bucket is polled every 45 s, and a killed node's duties take some seconds to move.
PATIENCE = 180
CLOCK_ERRORS = ("+0", "+5m", "-5m", "+1h", "-1h", "+2d", "-2d")


def tally(lines: list[Json], _: int) -> list[Json]:
    serials = defaultdict(list)
    for line in lines:
        serials[line["host"]].append(line["n"])
    return [{"host": host, "lines": len(of), "total": sum(of)} for host, of in serials.items()]


def silent(lines: list[Json], end: int) -> list[Json]:
    heard = {line["host"] for line in lines if seconds(line["time"]) >= end - SILENCE}
    return [{"host": host} for host in {line["host"] for line in lines} - heard]


def suspects(lines: list[Json], _: int) -> list[Json]:
    hosts = {line["host"] for line in lines if line["kind"] == "malware"}
    logins = Counter(line["host"] for line in lines if line["kind"] == "login" and line["host"] in hosts)
    return [{"host": host, "count": count} for host, count in logins.items()]


@dataclass(frozen=True)
class Rule:
    every: int
    window: int
    sources: tuple[str, ...]
    query: str
    oracle: Oracle
    key: str = "host"  # what a row is known by
    can_be_undone: bool = False


RULES = {
    # Its one row a period shows every verdict, also those that find nothing.
    "pulse": Rule(1, 3, SOURCES[:2], "host=* | count", lambda lines, _: [{"count": len(lines)}], key=""),
    "tally": Rule(2, 2, SOURCES, "host=* | stats count as lines, sum(n) as total by host", tally),
    "silent": Rule(
        3,
        86_400,
        SOURCES,
        f"host=* | stats max(@time) as last by host | where last < now-{SILENCE}s | fields host",
        silent,
        can_be_undone=True,
    ),
    "lines": Rule(
        5,
        10,
        SOURCES[:1],
        "kind=malware",
        lambda lines, _: [it for it in lines if it["kind"] == "malware"],
        key="n",
    ),
    "suspects": Rule(
        4, 8, SOURCES, "kind=login host in (search kind=malware | fields host) | count by host", suspects
    ),
}
# Each alerts on a user's first login in these sources.
SIGHTINGS = {"new-user": SOURCES[:2], "new-anywhere": SOURCES}


def seconds(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


def canonical(rows: list[Json]) -> list[str]:
    return sorted(json.dumps(row, sort_keys=True) for row in rows)


@dataclass
class Record:
    """What the clients sent and got. Times are the machine's, which is the store's too."""

    saved: list[float] = field(default_factory=list)  # before and after the rules were first saved
    through: float = 0  # every period that ends by then is owed
    files: list[Json] = field(default_factory=list)
    faults: list[Json] = field(default_factory=list)
    glimpses: dict[str, list[str]] = field(default_factory=dict)  # each alert's texts, as listed meanwhile
    hooks: list[Json] = field(default_factory=list)
    hooks_before_listing: int = 0  # periods go on, so later messages can have alerts that it lacks
    alerts: list[Json] = field(default_factory=list)
    progress: list[Json] = field(default_factory=list)


def request(method: str, url: str, body: bytes | None = None, timeout: float = 10) -> tuple[int, bytes]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        asked = urllib.request.Request(url, body, {"Content-Type": "application/json"}, method=method)
        with opener.open(asked, timeout=timeout) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error).encode()


class Cluster:
    """The store, the webhook and three nodes take five ports, from `port`."""

    def __init__(self, programs: Path, folder: Path, port: int, faketime: Path | None = None) -> None:
        self.programs, self.folder, self.faketime = programs, folder, faketime
        self.chance = random.Random(folder.name)
        self.store, self.hook, *self.nodes = (f"127.0.0.1:{port + n}" for n in range(5))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, address: str) -> None:
        """On an empty disk."""
        disk = self.folder / "disks" / address.rpartition(":")[2]
        shutil.rmtree(disk, ignore_errors=True)
        disk.mkdir(parents=True)
        command = [f"{self.programs}/spoor", "node", "--index", "s3://index/spoor", "--cores", "2"]
        if address == self.store:
            command = [f"{self.programs}/spoor-lab", "store", "--dir", str(disk), "--error-rate", "0.01"]
            command += ["--lost-reply-rate", "0.02", "--only", "index/"]
        environment = {
            "AWS_ENDPOINT_URL": f"http://{self.store}",
            "AWS_ACCESS_KEY_ID": "any",
            "AWS_SECRET_ACCESS_KEY": "any",
            "AWS_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "SPOOR_LOG": "warn,spoor=info",
            "TMPDIR": str(disk),
        }
        if self.faketime and address != self.store:
            environment |= {"LD_PRELOAD": str(self.faketime), "FAKETIME": self.chance.choice(CLOCK_ERRORS)}
            environment |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
        with open(self.folder / f"{disk.name}.log", "ab") as log:
            command += ["--listen", address]
            self.processes[address] = subprocess.Popen(command, env=environment, stdout=log, stderr=log)

    def kill(self, address: str) -> None:
        self.processes[address].kill()
        self.processes[address].wait()

    def stop(self) -> None:
        for address in reversed(self.processes):
            self.kill(address)
        shutil.rmtree(self.folder / "disks")

    def insist(self, method: str, urls: list[str], body: bytes | None = None) -> bytes:
        deadline = time.monotonic() + PATIENCE
        for attempt in itertools.count():
            status, reply = request(method, urls[attempt % len(urls)], body)
            if status in (200, 201) or (attempt and status in (400, 409) and b"already" in reply):
                break
            if time.monotonic() > deadline:
                raise RuntimeError(f"{method} {urls[0]}: {status} {reply!r}")
            time.sleep(0.2)
        return reply

    def call(self, method: str, path: str, body: Json | None = None) -> list[Any]:
        urls = [f"http://{node}/api/v1{path}" for node in random.sample(self.nodes, len(self.nodes))]
        reply = self.insist(method, urls, None if body is None else json.dumps(body).encode())
        return [json.loads(line) for line in reply.splitlines()]


class Recorder:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed, self.record = cluster, seed, Record()
        self.over, self.serials = threading.Event(), itertools.count(1)

    def save_rules(self, title: str) -> None:
        """A new title changes each rule and none of its answers."""
        rules = [
            f"id: {name}\ntitle: {title}\nschedule: {rule.every}s\nwindow: {rule.window}s\ndelay: {DELAY}s\n"
            f"sources: [{', '.join(rule.sources)}]\nquery: '{rule.query}'\n"
            for name, rule in RULES.items()
        ]
        rules += [
            f"id: {name}\ntitle: {title}\nfirst_seen: [user]\nsources: [{', '.join(sources)}]\n"
            "query: kind=login\n"
            for name, sources in SIGHTINGS.items()
        ]
        files = [{"name": "rules.yml", "text": "---\n".join(rules)}]
        for saved in self.cluster.call("POST", "/rules", {"files": files}):
            if saved["status"] == "refused":
                raise RuntimeError(f"a rule was refused: {saved}")

    def lines(self, chance: random.Random, source: str, age: float) -> list[Json]:
        """Each host is quiet for 12 s in 36. No time is a whole second, so none is on a period's edge."""
        moment = int(time.time() - age) + chance.randint(1, 999) / 1000
        stamp = datetime.fromtimestamp(moment, UTC).isoformat(timespec="milliseconds")
        hosts = [f"{source}{n}" for n in range(3) if int(moment / 12) % 3 != n]
        kinds = chance.choices(("login", "malware", "other"), (3, 1, 2), k=4)
        # A new user comes in several files at once, and an old one comes back to a node that has forgotten.
        users = [f"user{int(moment / 2) - chance.choice((0, 0, chance.randrange(40)))}" for _ in kinds]
        return [
            {"time": stamp, "host": chance.choice(hosts), "kind": kind, "user": user, "n": next(self.serials)}
            for kind, user in zip(kinds, users, strict=True)
        ]

    def land(self, source: str) -> None:
        """Some files are late. Some of `flaky` are unreadable at first, and count as landed from then."""
        chance = random.Random(f"{self.seed} {source}")
        for number in itertools.takewhile(lambda _: not self.over.wait(chance.uniform(0.2, 1)), range(10**6)):
            lines = self.lines(chance, source, chance.uniform(3, 20) if chance.random() < 0.05 else 0.5)
            url = [f"http://{self.cluster.store}/logs/{source}/{number:06}.json.gz"]
            text = gzip.compress("".join(f"{json.dumps(line)}\n" for line in lines).encode())
            is_broken = source == "flaky" and chance.random() < 0.03
            self.cluster.insist("PUT", url, b"\x1f\x8b\x08 not yet sound" if is_broken else text)
            self.record.files.append(
                {"source": source, "landed": time.time(), "lines": lines, "broken": is_broken}
            )
            if is_broken:
                self.record.faults.append({"at": time.time(), "fault": "broken file"})
                self.over.wait(chance.uniform(8, 15))
                self.cluster.insist("PUT", url, text)

    def inject(self) -> None:
        chance, cluster = random.Random(f"{self.seed} faults"), self.cluster
        while not self.over.wait(chance.uniform(3, 8)):
            fault = chance.choice(("kill", "pause"))
            nodes = chance.sample(cluster.nodes, chance.choice((1, 1, 1, 2, 3)))
            self.record.faults.append({"at": time.time(), "fault": fault, "nodes": nodes})
            for node in nodes:
                cluster.processes[node].send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            self.over.wait(chance.uniform(0, 3) if fault == "kill" else chance.uniform(1, 14))
            for node in nodes:
                if fault == "kill":
                    cluster.kill(node)
                    cluster.start(node)
                else:
                    cluster.processes[node].send_signal(signal.SIGCONT)

    def change_rules(self) -> None:
        chance = random.Random(f"{self.seed} rules")
        while not self.over.wait(chance.uniform(15, 30)):
            self.save_rules(f"Saved at {time.time()}")
            self.record.faults.append({"at": time.time(), "fault": "changed rules"})

    def watch(self) -> None:
        while not self.over.wait(1):
            for alert in self.cluster.call("GET", "/alerts?newest_first=true&limit=200"):
                texts = self.record.glimpses.setdefault(alert["id"], [])
                texts += {alert["raw"]} - set(texts)

    def serve_webhook(self) -> None:
        recorder, chance = self, random.Random(f"{self.seed} webhook")

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                message = json.loads(self.rfile.read(int(self.headers["Content-Length"])))["data"]
                is_accepted = recorder.over.is_set() or chance.random() > 0.05
                texts = {alert["id"]: alert["raw"] for alert in message["alerts"]}
                recorder.record.hooks.append({"ids": message["ids"], "texts": texts, "accepted": is_accepted})
                self.send_response(200 if is_accepted else 500)
                self.send_header("Content-Length", "0")
                self.end_headers()

            def log_message(self, format: str, *args: object) -> None:
                pass

        host, _, port = self.cluster.hook.partition(":")
        server = ThreadingHTTPServer((host, int(port)), Receiver)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def prepare(self) -> None:
        cluster = self.cluster
        self.serve_webhook()
        cluster.start(cluster.store)
        cluster.insist("GET", [f"http://{cluster.store}/_lab/faults"])
        for node in cluster.nodes:
            cluster.start(node)
        for node in cluster.nodes:
            cluster.insist("GET", [f"http://{node}/readyz"])
        for source in SOURCES:
            cluster.call("POST", "/sources", {"name": source, "url": f"s3://logs/{source}/"})
        hook = {"name": "hook", "kind": "webhook", "url": f"http://{cluster.hook}/"}
        cluster.call("POST", "/destinations", hook)
        self.record.saved.append(time.time())
        self.save_rules("First")
        self.record.saved.append(time.time())

    def settle(self) -> None:
        """Waits until all that is owed is judged and delivered. The judge finds what is not."""
        record, deadline = self.record, time.monotonic() + PATIENCE
        record.through = time.time()

        def wait_for(is_done: Callable[[], bool]) -> None:
            while not is_done() and time.monotonic() < deadline:
                time.sleep(1)

        def is_judged() -> bool:
            record.progress = [
                it["progress"] for it in self.cluster.call("GET", "/rules") if it["id"] in RULES
            ]
            record.hooks_before_listing = len(record.hooks)
            record.alerts = self.cluster.call("GET", "/alerts?limit=10000000")
            return not any(unfinished(record))

        wait_for(is_judged)
        wait_for(lambda: is_judged() and not any(missing_rows(record)))
        wait_for(lambda: not undelivered(record))

    def run(self, duration: float) -> Record:
        self.prepare()
        with ThreadPoolExecutor(len(SOURCES) + 3) as pool:
            jobs = [pool.submit(self.land, source) for source in SOURCES]
            jobs += [pool.submit(job) for job in (self.inject, self.change_rules, self.watch)]
            try:
                time.sleep(duration)
            finally:
                self.over.set()
        for job in jobs:
            job.result()
        self.settle()
        return self.record


def unfinished(record: Record) -> Iterator[str]:
    progress = {it["rule"]: it for it in record.progress}
    for name in RULES:
        if progress[name]["not_judged"] or seconds(progress[name]["tried_through"]) < record.through:
            yield f"P192: {name} has not caught up: {progress[name]}"
    for name, sources in SIGHTINGS.items():
        alerted = {json.loads(alert["raw"])["user"] for alert in record.alerts if alert["rule"] == name}
        if missed := {line["user"] for line in logins(record, sources)} - alerted:
            yield f"P200: {name} has no alert for {sorted(missed)}"


def logins(record: Record, sources: tuple[str, ...]) -> list[Json]:
    files = (file for file in record.files if file["source"] in sources)
    return [line for file in files for line in file["lines"] if line["kind"] == "login"]


def undelivered(record: Record) -> set[str]:
    accepted = {id for hook in record.hooks if hook["accepted"] for id in hook["ids"]}
    # Only a list's hunt of older lines pages nobody.
    owed = (
        alert for alert in record.alerts if not (alert["historical"] and alert["rule"].startswith("list/"))
    )
    return {alert["id"] for alert in owed} - accepted


def verdicts(rule: Rule, end: int, files: list[Json]) -> Iterator[list[str]]:
    """The answers that a search may get, of which the last is over all files.

    A file that landed in time must be seen, and a later one whole or not at all. So may one that was unreadable at first,
    unless missing lines could undo a row.
    """
    sure, late = [], []
    for file in files:
        lines = [line for line in file["lines"] if end - rule.window < seconds(line["time"]) < end]
        if lines and file["source"] in rule.sources:
            if file["landed"] <= end + DELAY and (rule.can_be_undone or not file["broken"]):
                sure += lines
            else:
                late.append(lines)
    for count in range(len(late) + 1):
        for seen in itertools.combinations(late, count):
            yield canonical(rule.oracle([*sure, *itertools.chain(*seen)], end))


def rows_by_period(name: str, record: Record) -> dict[int, list[Json]]:
    """With each period that is owed. The first is the one under way at the save, by a clock that is read to the second."""
    ends = range(math.ceil(record.saved[1]) + 1, int(record.through) + 1)
    found: dict[int, list[Json]] = {end: [] for end in ends if end % RULES[name].every == 0}
    for alert in record.alerts:
        if alert["rule"] == name:
            found.setdefault(int(seconds(alert["period"]["to"])), []).append(json.loads(alert["raw"]))
    return dict(sorted(found.items()))


def missing_rows(record: Record) -> Iterator[str]:
    """Each line or group that a period has in the end must have alerted, however late its file was."""
    for name, rule in RULES.items():
        for end, rows in rows_by_period(name, record).items():
            *_, last = verdicts(rule, end, record.files)
            missed = {json.loads(row).get(rule.key) for row in last} - {row.get(rule.key) for row in rows}
            if missed:
                yield f"P190, P191: {name} at {end} has no alert for {rule.key} {sorted(missed)}"


def judge_periods(name: str, rule: Rule, record: Record) -> Iterator[str]:
    for alert in record.alerts:
        if alert["rule"] == name and seconds(alert["period"]["to"]) % 1:
            yield f"P190: {name} has no period that ends at {alert['period']['to']}"
    for end, rows in rows_by_period(name, record).items():
        if end % rule.every or end < record.saved[0] - 1:
            yield f"P190: {name} has no period that ends at {end}"
        answers = list(verdicts(rule, end, record.files))
        if wrong := set(canonical(rows)).difference(*answers):
            yield f"P190, P191: {name} at {end} gave {sorted(wrong)}, which no answer has"
        # Only a later search adds rows, so all that the first one owed come from one answer.
        certain = set.intersection(*({json.loads(row).get(rule.key) for row in it} for it in answers))
        first = set(canonical([row for row in rows if row.get(rule.key) in certain]))
        if not any(first <= set(answer) for answer in answers):
            yield f"P191: {name} at {end} mixes the rows of several answers: {sorted(first)}"
        if twice := [key for key, count in Counter(row.get(rule.key) for row in rows).items() if count > 1]:
            yield f"P190: {name} at {end} alerted twice for {rule.key} {twice}"


def judge_sightings(name: str, sources: tuple[str, ...], record: Record) -> Iterator[str]:
    lines, users = logins(record, sources), set()
    for alert in (alert for alert in record.alerts if alert["rule"] == name):
        line = json.loads(alert["raw"])
        if line not in lines:
            yield f"P200: {name} alerted on {line}, which is no match"
        if alert.get("unconfirmed") and "flaky" not in sources:
            yield f"P201: {name} has sound files, but {alert['id']} is unconfirmed: {alert['unconfirmed']}"
        if line["user"] in users and not alert.get("unconfirmed"):
            yield f"P200: {name} alerted again on {line['user']}"
        users.add(line["user"])


def judge(record: Record) -> Iterator[str]:
    yield from unfinished(record)
    yield from missing_rows(record)
    for name, sources in SIGHTINGS.items():
        yield from judge_sightings(name, sources, record)
    for name, rule in RULES.items():
        yield from judge_periods(name, rule, record)
    texts = {alert["id"]: alert["raw"] for alert in record.alerts}
    if len(texts) < len(record.alerts):
        yield "P190: an ID is listed twice"
    for id, seen in record.glimpses.items():
        if seen != [texts.get(id)]:
            yield f"P35: {id} was listed as {seen}, and is now {texts.get(id)}"
    for hook in record.hooks[: record.hooks_before_listing]:
        for id, text in hook["texts"].items():
            if text != texts.get(id):
                yield f"P35: {id} was sent as {text}, and is {texts.get(id)}"
    if lost := undelivered(record):
        yield f"P43: {len(lost)} alerts were not delivered, such as {min(lost)}"


def spoiled(record: Record) -> Iterator[tuple[str, Record]]:
    """Records that the judge must refuse. Each is wrong in one way only."""

    def changed(**fields: object) -> Record:
        kept: Json = vars(record) | {"glimpses": {}, "hooks": [delivery]} | fields
        return Record(**kept)

    delivery = {"ids": ["new", *(alert["id"] for alert in record.alerts)], "texts": {}, "accepted": True}
    pulses = [alert for alert in record.alerts if alert["rule"] == "pulse"]
    pulse = pulses[len(pulses) // 2]
    others = [alert for alert in record.alerts if alert is not pulse]
    yield "a period without a verdict", changed(alerts=others)
    yield "a period with two verdicts", changed(alerts=[*record.alerts, pulse | {"id": "new"}])
    count = json.loads(pulse["raw"])["count"]
    yield "a missed line", changed(alerts=[*others, pulse | {"raw": json.dumps({"count": count - 1})}])
    file = next(file for file in record.files[len(record.files) // 2 :] if is_fresh(file))
    end = 3 * math.ceil(file["landed"] / 3)
    period = {"to": datetime.fromtimestamp(end, UTC).isoformat()}
    row = json.dumps({"host": file["lines"][0]["host"]})
    silence = {"id": "new", "rule": "silent", "period": period, "raw": row}
    yield "a false silence", changed(alerts=[*record.alerts, silence])
    late = {json.dumps(line) for file in record.files if not is_fresh(file) for line in file["lines"]}
    on_time = [alert for alert in record.alerts if alert["rule"] != "lines" or alert["raw"] not in late]
    yield "late lines without alerts", changed(alerts=on_time)
    sighting = next(alert for alert in record.alerts if alert["rule"] == "new-user")
    yield "a missed user", changed(alerts=[alert for alert in record.alerts if alert is not sighting])
    yield "a user who is new twice", changed(alerts=[*record.alerts, sighting | {"id": "new"}])
    yield "an alert that changed", changed(glimpses={pulse["id"]: ["{}"]})
    stray = {"ids": ["stray"], "texts": {"stray": "{}"}, "accepted": True}
    yield "a message without an alert", changed(hooks=[delivery, stray])
    yield "no delivery", changed(hooks=[])


def is_fresh(file: Json) -> bool:
    return bool(0 < file["landed"] - seconds(file["lines"][0]["time"]) < 2)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="folder for the record and the logs")
    parser.add_argument("--programs", type=Path, help="has spoor and spoor-lab; without it, judge again")
    parser.add_argument("--port", type=int, default=11_000, help="the first of five free ports")
    parser.add_argument("--faketime", type=Path, help="libfaketimeMT.so.1, to give nodes wrong clocks")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120, help="how long files land and nodes fail")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    path = args.out / "record.json"
    if args.programs:
        args.out.mkdir(parents=True)
        cluster = Cluster(args.programs.resolve(), args.out.resolve(), args.port, args.faketime)
        try:
            record = Recorder(cluster, args.seed).run(args.seconds)
        finally:
            cluster.stop()
        path.write_text(json.dumps(vars(record)))
    record = Record(**json.loads(path.read_text()))
    print(f"{len(record.files)} files; faults: {dict(Counter(it['fault'] for it in record.faults))}")
    print(f"{len(record.hooks)} messages; alerts: {dict(Counter(it['rule'] for it in record.alerts))}")
    failures = [f"VIOLATED: {violation}" for violation in judge(record)]
    failures = failures or [f"The judge missed {name}" for name, it in spoiled(record) if not any(judge(it))]
    print("\n".join(failures) or "Every promise was kept, and the judge refused each spoiled record.")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
