#!/usr/bin/env python3
"""Says where the hunts of one run spent their time.

Usage: timeline.py HUNTS.json.gz NODE.log.gz... NODE.cores.gz...

Those are from `spoor-lab load --json`, from nodes with SPOOR_LOG=spoor_search::timeline=trace, and from `cores.py`.
Each time is of one machine's clock, except that samples of cores are matched with hunts to a tenth of a second.
"""

import gzip
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from typing import Any

Event = dict[str, Any]


@dataclass
class Slice:
    """Times are milliseconds from the start of its hunt."""

    node: str
    launched: float
    ended: dict[str, float]
    spent: dict[str, float]
    requests: int

    @property
    def end(self) -> float:
        return max(self.ended.values())


@dataclass
class Hunt:
    lines: int
    started: float
    answered: float
    released: float
    wait: float
    slices: list[Slice]

    def machines_done(self, phase: str) -> list[float]:
        done: dict[str, float] = defaultdict(float)
        for it in self.slices:
            if phase in it.ended:
                done[it.node] = max(done[it.node], it.ended[phase])
        return list(done.values())


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[round(share * (len(ordered) - 1))] if ordered else float("nan")


def read_lines(path: str) -> list[Event]:
    with gzip.open(path, "rt") as lines:
        return [json.loads(line) for line in lines if line.startswith("{")]


def slice_of(settled: Event, attempts: dict[str, list[Event]], started: float) -> Slice:
    # The attempt that won is the one that ended when its answer came.
    ran = min(attempts["ran"], key=lambda it: abs(it["at"] - settled["at"]))
    slots = min(attempts["got slots"], key=lambda it: (it["log"] != ran["log"], abs(it["at"] - ran["at"])))
    end = settled["at"] - started
    ended = {"routers": end} if settled["routers"] else {"index": end - ran["after_lookups"], "logs": end}
    between = max(0, settled["took"] - slots["queued"] - ran["ran"])
    spent = {
        "computing": ran["running"],
        "awaiting a core": ran["awaiting_core"],
        "awaiting the store": max(0, ran["ran"] - ran["running"] - ran["awaiting_core"]),
        "awaiting slots": slots["queued"],
        "sending": between if settled["attempts"] == 1 else 0,
        "before a hedge": between if settled["attempts"] > 1 else 0,
    }
    return Slice(settled["node"], end - settled["took"], ended, spent, settled["requests"])


def read_hunts(client: str, logs: list[str]) -> list[Hunt]:
    ends: dict[tuple[str, float], Event] = {}
    settled: dict[str, list[Event]] = defaultdict(list)
    attempts: dict[str, dict[str, list[Event]]] = defaultdict(lambda: defaultdict(list))
    for log in logs:
        for event in read_lines(log):
            if event["target"] != "spoor_search::timeline":
                continue
            event |= {"at": datetime.fromisoformat(event["timestamp"]).timestamp() * 1e3, "log": log}
            if "elapsed" in event:
                ends[event["message"], round(event["elapsed"], 9)] = event
            elif event["message"] == "settled":
                settled[event["slice"].split()[0]].append(event)
            else:
                attempts[event["slice"]][event["message"]].append(event)
    hunts = []
    for hunt in read_lines(client)[0]["hunts"]:
        elapsed = round((hunt["stats"] or {}).get("elapsed_seconds", 0), 9)
        if (answered := ends.get(("answered", elapsed))) and (released := ends.get(("released", elapsed))):
            started = answered["at"] - elapsed * 1e3
            own = [it for it in settled[str(answered["query"])] if started <= it["at"] <= answered["at"]]
            slices = [
                slice_of(it, attempts[it["slice"]], started) for it in own if len(attempts[it["slice"]]) == 2
            ]
            times = elapsed * 1e3, released["at"] - started, hunt["wait_seconds"] * 1e3
            hunts.append(Hunt(hunt["hits"], started, *times, slices))
    return hunts


def shares(totals: Counter[str]) -> str:
    return ", ".join(f"{name} {100 * part / totals.total():.0f}%" for name, part in totals.most_common(9))


def why_last(hunt: Hunt) -> str:
    """The part of the last slice's time that most exceeds the same part of the hunt's usual slice."""
    last, others = max(hunt.slices, key=lambda it: it.end), [it for it in hunt.slices if "logs" in it.ended]
    excess = {
        name: part - quantile((it.spent[name] for it in others), 0.5) for name, part in last.spent.items()
    }
    excess["launched late"] = last.launched - quantile((it.launched for it in others), 0.5)
    return max(excess, key=lambda name: excess[name])


def report(hunts: list[Hunt]) -> None:
    def row(name: str, values: list[float]) -> None:
        print(f"  {name:32}" + "".join(f"{quantile(values, share):7.0f}" for share in [0.5, 0.9, 0.99]))

    print(f"{len(hunts)} hunts of {hunts[0].lines} lines; ms at p50, p90 and p99")
    for phase in ["routers", "index", "logs"]:
        done = [times for hunt in hunts if (times := hunt.machines_done(phase))]
        is_spread = any(len(times) > 3 for times in done)
        for name, share in [("half", 0.5), ("90%", 0.9), ("last", 1.0)][0 if is_spread else 2 :]:
            row(f"{phase}: {name}", [quantile(times, share) for times in done])
    row("answered", [hunt.answered for hunt in hunts])
    row("audited", [hunt.released for hunt in hunts])
    row("the client has it", [hunt.wait for hunt in hunts])
    spent: Counter[str] = Counter()
    for hunt in hunts:
        cut = quantile(hunt.machines_done("logs") or hunt.machines_done("routers"), 0.9)
        for it in hunt.slices:
            spent.update({name: round(part * 1e3) for name, part in it.spent.items() if it.end <= cut})
    print("  slices up to the 90%:", shares(spent))
    if reading := [hunt for hunt in hunts if len(hunt.machines_done("logs")) > 3]:
        row("slices", [len(hunt.slices) for hunt in reading])
        row("the last slice's launch", [max(it.launched for it in hunt.slices) for hunt in reading])
        print("  the last slice:", shares(Counter(map(why_last, reading))))
        print(
            "  its machine:",
            shares(Counter(max(hunt.slices, key=lambda it: it.end).node for hunt in reading)),
        )


def report_cores(paths: list[str], name: str, spans: list[tuple[float, float]]) -> None:
    threads: Counter[str] = Counter()
    states: Counter[str] = Counter()
    for path in paths:
        for before, sample in pairwise(read_lines(path)):
            if any(start <= (before["at"] + sample["at"]) * 500 <= end for start, end in spans):
                threads.update(sample["microseconds"])
                states.update(
                    {state: ticks - before["ticks"][state] for state, ticks in sample["ticks"].items()}
                )
    print(f"Cores {name}: {shares(states)}\n  of the node's part: {shares(threads)}")


def main() -> None:
    hunts = read_hunts(sys.argv[1], [path for path in sys.argv if path.endswith(".log.gz")])
    for lines in sorted({hunt.lines for hunt in hunts}):
        report([hunt for hunt in hunts if hunt.lines == lines])
    if cores := [path for path in sys.argv if path.endswith(".cores.gz")]:
        starts, most = [hunt.started for hunt in hunts], max(hunt.lines for hunt in hunts)
        report_cores(cores, "in all", [(min(starts), max(starts))])
        largest = [(hunt.started, hunt.started + hunt.answered) for hunt in hunts if hunt.lines == most]
        report_cores(cores, "during the largest hunts", largest)


if __name__ == "__main__":
    main()
