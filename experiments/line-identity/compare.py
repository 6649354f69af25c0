#!/usr/bin/env python3
"""Replays the histories that the indexer's test has exported through a model of the rules, and compares the scores.

Exits with 1 if the indexer has a fault, or in all loses, misses or doubles more than the model.
"""

from __future__ import annotations

import argparse
import importlib.util
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path
from types import ModuleType
from typing import Any

COMPARED = ("lost", "missed_alerts", "doubled", "doubled_alerts")
COLUMNS = (*COMPARED, "in_gaps")
Json = dict[str, Any]


def load(path: Path) -> ModuleType:
    sys.dont_write_bytecode = True  # The model's folder is not ours to write to.
    spec = importlib.util.spec_from_file_location("model", path)
    assert spec and spec.loader
    module = sys.modules["model"] = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(module)
    return module


def replay(model: ModuleType, history: Json) -> Counter[str]:
    """Scores `Take` as the model's own `play` does, but with the history's files and reads."""
    store = model.Writer(0, "dated", history["scene"]["is_bucket"])
    rules, truth = model.Take(store), set()
    score: Counter[str] = Counter()

    def file_of(file: Json) -> object:
        lines = (model.Line(it["serial"], model.Record(it["second"], it["words"])) for it in file["lines"])
        return model.File(file["inode"], [None if at in file["holes"] else it for at, it in enumerate(lines)])

    for look in history["looks"]:
        store.files = {key: file_of(file) for key, file in look["files"].items()}
        rules.clock, saved = look["second"], +rules.shown()
        for key in look["keys"]:
            seen = store.look(key)
            rules.read(key, seen)
            if seen and (look["is_late"] or not seen.has_hole):
                truth.update(store.text(key))
        score["faults"] += bool(saved - rules.shown() - rules.in_gaps())
        if look["reads_all"]:
            keys = store.keys()
            score["faults"] += bool(model.grep_floor([store.look(it) for it in keys]) - rules.shown())
    lines = Counter(it.record for it in truth)
    alerts = Counter(it.record for it in truth if model.matches(it.record))
    score["lines"] = lines.total()
    score["lost"] = (lines - rules.shown() - rules.in_gaps()).total()
    score["in_gaps"] = (lines - rules.shown()).total() - score["lost"]
    score["doubled"] = (rules.shown() - lines).total()
    score["missed_alerts"] = (alerts - rules.alerts).total()
    score["doubled_alerts"] = (rules.alerts - alerts).total()
    return score


def print_table(rows: dict[str, tuple[Counter[str], Counter[str]]]) -> None:
    print(f"\n{'indexer / model':<24}{'lines':>7}" + "".join(f"{it:>16}" for it in (*COLUMNS, "faults")))
    for title, (real, modelled) in rows.items():
        cells = (f"{real[it]} / {modelled[it]}" for it in (*COLUMNS, "faults"))
        print(f"{title:<24}{real['lines']:>7}" + "".join(f"{it:>16}" for it in cells))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="model.py")
    parser.add_argument("export", type=Path, help="what SPOOR_HISTORY_EXPORT named")
    arguments = parser.parse_args()
    model = load(arguments.model)
    tables: list[dict[str, tuple[Counter[str], Counter[str]]]] = [
        defaultdict(lambda: (Counter(), Counter())) for _ in range(3)
    ]
    worse: dict[str, list[tuple[int, int, str]]] = defaultdict(list)
    with arguments.export.open() as export:
        for played in map(json.loads, export):
            history, real = played["history"], Counter(played["score"], faults=len(played["faults"]))
            scene, kind, modelled = history["scene"]["name"], history["kind"], replay(model, history)
            assert real["lines"] == modelled["lines"], f"the two judges differ on seed {history['seed']}"
            for table, title in zip(tables, (scene, kind, "all"), strict=True):
                table[title][0].update(real)
                table[title][1].update(modelled)
            for column in (it for it in COLUMNS if real[it] > modelled[it]):
                worse[column].append((len(history["looks"]), history["seed"], f"{scene} {kind}"))
    for table in tables:
        print_table(table)
    for column, histories in worse.items():
        shortest = ", ".join(f"{seed} ({title})" for _, seed, title in sorted(histories)[:12])
        print(f"\nMore {column} than the model in {len(histories)} histories. The shortest: {shortest}")
    real, modelled = tables[-1]["all"]
    return int(real["faults"] > 0 or any(real[it] > modelled[it] for it in COMPARED))


if __name__ == "__main__":
    sys.exit(main())
