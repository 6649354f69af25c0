"""The logs that the pass runs on. Each is made once and kept."""

import gzip
import subprocess
import tarfile
from argparse import Namespace
from collections.abc import Iterator
from pathlib import Path

SOURCES = ["okta", "cloudtrail", "sysmon", "web", "flow", "zeek", "firewall", "syslog"]
SIZES = {
    "10MB": "--size 10MB",
    "16GB": "--size 16GB",
    "160GB": "--size 160GB",
    "one-file": "--size 10GB --files 1 --source sysmon --compression gzip:3",
    "tiny-files": "--size 100MB --files 100000 --size-spread 0",
}
FORMATS = {source: f"--size 2GB --source {source}" for source in SOURCES}
FORMATS |= {"plain": "--size 2GB --compression none", "zstd": "--size 2GB --compression zstd"}
# Where each sample is, the size of the files that it is repeated into, and a field to count by.
REAL = {
    "windows": ("windows-otrf/*.json.gz", 8e6, "EventID"),
    "apache": ("web-auth-elastic/apache_access.log.gz", 8e6, "status"),
    "suricata": ("suricata-eve/eve.ndjson", 8e6, "event_type"),
    "auth": ("web-auth-elastic/auth.log.gz", 8e6, "program"),
    "cloudtrail": ("cloudtrail-invictus/cloudtrail.tar.gz", 0, "eventName"),
    "zeek": ("zeek-wrccdc/zeek.tar.gz", 0, "proto"),
}
REAL_BYTES = 1e9


def generated(name: str, args: Namespace) -> Path:
    logs: Path = args.work / f"{name}-{args.seed}"
    truth = logs.with_suffix(".truth.json")
    if not truth.exists():
        options = (SIZES | FORMATS)[name].split()
        command = [args.lab, "generate", logs, "--truth", truth, "--seed", args.seed, *options]
        subprocess.run(command, check=True, capture_output=True)
    return logs


def samples(path: Path) -> Iterator[tuple[str, bytes]]:
    """The name and the text of each file in it."""
    if path.name.endswith(".tar.gz"):
        with tarfile.open(path) as archive:
            files = [
                (member.name, file.read()) for member in archive if (file := archive.extractfile(member))
            ]
    else:
        files = [(path.name, path.read_bytes())]
    for name, stored in files:
        text = gzip.decompress(stored) if name.endswith(".gz") else stored
        yield name.replace("/", "-").removesuffix(".gz"), text


def real(name: str, args: Namespace) -> tuple[Path, int]:
    """The folder, and its uncompressed size."""
    logs = args.work / f"real-{name}"
    size = logs.with_suffix(".size")
    if not size.exists():
        pattern, file_bytes, _ = REAL[name]
        files = [file for path in sorted((args.data / "logs").glob(pattern)) for file in samples(path)]
        texts = {file: text * max(1, int(file_bytes / len(text))) for file, text in files}
        once = sum(map(len, texts.values()))
        copies = round(REAL_BYTES / once)
        (logs / name).mkdir(parents=True)
        for file, text in texts.items():
            stored = gzip.compress(text, 6)
            for copy in range(copies):
                (logs / name / f"{copy:04}-{file}.gz").write_bytes(stored)
        size.write_text(str(once * copies))
    return logs, int(size.read_text())


def rules(args: Namespace) -> Path:
    folder: Path = args.work / "rules"
    if not folder.exists():
        with tarfile.open(args.data / "sigma/sigma-rules.tar.gz") as archive:
            archive.extractall(folder)
    return folder
