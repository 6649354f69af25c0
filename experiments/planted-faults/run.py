#!/usr/bin/env python3
"""Plants the faults of faults.toml, one at a time, in a copy of the source, and says whether each is noticed."""

import argparse
import pathlib
import re
import subprocess
import sys
import tomllib

ROOT = pathlib.Path(__file__).resolve().parents[2]
FAULTS = tomllib.loads((pathlib.Path(__file__).parent / "faults.toml").read_text())
# For each judge: the lines of its output to show, and the one that says that it noticed.
REPORTS = {
    "checker": (r"^BROKEN .*|^\d+ violations", r"^BROKEN (?!Exercised)"),
    "simulation": (r"^.*\bseeds\b.*", r"FAILED: "),
    "tests": (r"^test (\S+) \.\.\. FAILED", r"^test \S+ \.\.\. FAILED"),
}


def planted(root: pathlib.Path, name: str) -> dict[pathlib.Path, str]:
    """The files that the fault changes, with their new text."""
    changed: dict[pathlib.Path, str] = {}
    for crate, sound, faulty in FAULTS[name]["edits"]:
        pattern = re.compile(r"\s*".join(map(re.escape, re.findall(r"\w+|\S", sound))))
        paths = (root / "crates" / crate / "src").rglob("*.rs")
        places = [
            (path, at) for path in paths for at in pattern.finditer(changed.get(path, path.read_text()))
        ]
        if len(places) != 1:
            sys.exit(
                f"{name}: `{sound}` is in crates/{crate} {len(places)} times; bring faults.toml up to date"
            )
        [(path, at)] = places
        changed[path] = at.string[: at.start()] + faulty + at.string[at.end() :]
    return changed


def verify(name: str) -> None:
    planted(ROOT, name)
    if not FAULTS[name]["noticed_by"]:
        sys.exit(f"{name}: nothing is expected to notice it")
    if "test" in FAULTS[name]:
        crate, test_name = FAULTS[name]["test"]
        paths = (ROOT / "crates" / crate / "src").rglob("*.rs")
        if not any(f"fn {test_name}(" in path.read_text() for path in paths):
            sys.exit(f"{name}: crates/{crate} has no test {test_name}; bring faults.toml up to date")


def commands(judge: str, name: str) -> tuple[list[str], list[str]]:
    """One to build, which must succeed, and one to run."""
    if judge == "checker":
        run = ["target/debug/spoor-lab", "check", "--out", f"check-{name}", "--seconds=90"]
        return ["cargo", "build", "-q", "-p", "spoor", "-p", "spoor-lab"], run
    if judge == "simulation":
        return ["cargo", "build", "-q", "-p", "spoor-simulation"], ["target/debug/simulate", "--count=24"]
    if "test" in FAULTS[name]:
        crate, test_name = FAULTS[name]["test"]
        test = ["cargo", "test", "--lib", "-p", f"spoor-{crate}"]
        return [*test, "-q", "--no-run"], [*test, test_name]
    test = ["cargo", "test", "--no-fail-fast", "-p", "spoor-segment", "-p", "spoor-search"]
    return [*test, "-q", "--no-run"], [*test, "rout"]


def is_noticed(scratch: pathlib.Path, judge: str, name: str, more: list[str]) -> bool:
    changed = planted(scratch, name)
    sound = {path: path.read_text() for path in changed}
    build, run = commands(judge, name)
    overridden = {option.split("=")[0] for option in more}
    run = [word for word in run if word.split("=")[0] not in overridden]
    try:
        for path, text in changed.items():
            path.write_text(text)
        built = subprocess.run(build, cwd=scratch, capture_output=True, text=True, check=False)
        if built.returncode:
            sys.exit(f"{name} does not build:\n{built.stderr}")
        output = subprocess.run(run + more, cwd=scratch, capture_output=True, text=True, check=False)
    finally:
        for path, text in sound.items():
            path.write_text(text)
    (scratch / f"{judge}-{name}.txt").write_text(output.stdout + output.stderr)
    shown, notice = (re.findall(pattern, output.stdout, re.MULTILINE) for pattern in REPORTS[judge])
    noticed = bool(notice) and FAULTS[name].get("symptom", "") in output.stdout + output.stderr
    print(name, "noticed" if noticed else "MISSED", *shown, sep=" | ", flush=True)
    return noticed


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to the judge, as --name=value."
    )
    parser.add_argument(
        "judge", choices=[*REPORTS, "verify"], help="verify only says if every fault still applies"
    )
    parser.add_argument(
        "scratch", nargs="?", type=pathlib.Path, help="a directory for the copy and the reports"
    )
    parser.add_argument("names", nargs="*", help="by default, all that the judge must notice")
    args, more = parser.parse_known_args()
    if args.judge == "verify":
        for name in FAULTS:
            verify(name)
        return
    if args.scratch is None:
        parser.error("give a scratch directory")
    args.scratch.mkdir(parents=True, exist_ok=True)
    sources = [ROOT / name for name in [".cargo", "crates", "Cargo.toml", "Cargo.lock"]]
    subprocess.run(["rm", "-rf", args.scratch / "crates"], check=True)
    subprocess.run(["cp", "-r", *sources, args.scratch], check=True)
    names = args.names or [name for name, fault in FAULTS.items() if args.judge in fault["noticed_by"]]
    missed = [name for name in names if not is_noticed(args.scratch, args.judge, name, more)]
    sys.exit(f"missed: {', '.join(missed)}" if missed else 0)


main()
