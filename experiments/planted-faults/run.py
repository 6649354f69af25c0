#!/usr/bin/env python3
"""Plants one fault at a time in a copy of the source, and counts the seeds of the simulation that notice.

Usage: run.py SCRATCH_DIRECTORY SEEDS [NAME...]
"""

import collections
import pathlib
import re
import subprocess
import sys

DECIDE = "catalog/src/state/decide/mod.rs"
FILES = "catalog/src/state/decide/files.rs"
FAULTS = {
    "no-ledger-check": (FILES, "if !changed.is_empty() {", "if false {"),
    "no-upload-fence": (DECIDE, "object.born < self.snapshot.upload_fence", "false"),
    "request-applied-again": (
        DECIDE,
        "Ok(Some(verdict)) => return Decision::Decided(verdict, None),",
        "Ok(Some(_)) => draft.command(&request.command),",
    ),
    "refusal-not-recorded": (DECIDE, "if changes.is_empty() && !request.resent {", "if changes.is_empty() {"),
    "merge-forgets-hidden": (DECIDE, "hidden.difference(&dropped)", "hidden.difference(&hidden)"),
    "forwarding-ignored": (FILES, "places = onward;", "places = Vec::new();"),
    "facts-outlive-flush": (DECIDE, "self.facts.as_of >= self.state.flushed", "true"),
    "confirmation-joins-sent-read": (
        "catalog/src/log/replica.rs",
        "self.unsent.lock().take();",
        "let node = self.clone(); tokio::spawn(async move { tokio::time::sleep(std::time::Duration::from_millis(26)).await; node.unsent.lock().take(); });",
    ),
    "any-head-counts-as-ours": ("catalog/src/log/bucket.rs", "stored.head.nonce == head.nonce", "true"),
    "sweep-takes-work-in-progress": (
        "catalog/src/leader/housekeeping.rs",
        "self.jobs.keys().chain(runs).copied()",
        "self.jobs.keys().chain(runs).copied().take(0)",
    ),
    "old-leader-sweeps-new-objects": ("catalog/src/leader/housekeeping.rs", "name.epoch <= epoch && ", ""),
    "new-leader-trusts-its-pins": ("catalog/src/cluster/roster.rs", "now >= self.pins_known_from", "true"),
    "collector-ignores-pins": ("upkeep/src/collector.rs", "ripe.seq.min(oldest_pin)", "ripe.seq"),
    "retired-objects-are-orphans": ("catalog/src/ledger/reader.rs", "retired.kind == kind", "false"),
}

scratch, seeds, names = pathlib.Path(sys.argv[1]), sys.argv[2], sys.argv[3:] or FAULTS
scratch.mkdir(parents=True, exist_ok=True)
root = pathlib.Path(__file__).resolve().parents[2]
subprocess.run(["cp", "-ru", root / "crates", root / "Cargo.toml", root / "Cargo.lock", scratch], check=True)
for name in names:
    file, sound, faulty = FAULTS[name]
    path, source = scratch / "crates" / file, (root / "crates" / file).read_text()
    assert source.count(sound) == 1, name
    path.write_text(source.replace(sound, faulty))
    run = subprocess.run(
        ["cargo", "run", "-q", "-p", "spoor-simulation", "--bin", "simulate", "--", "--count", seeds],
        cwd=scratch,
        capture_output=True,
        text=True,
        check=False,
    )
    path.write_text(source)
    symptoms = collections.Counter(
        re.sub(r"\{.*?\}|\w*\d\w*", "_", line)[:90] for line in re.findall("FAILED: (.*)", run.stdout)
    )
    print(name, (run.stdout.splitlines() or [run.stderr])[-1], symptoms.most_common(1), sep=" | ", flush=True)
