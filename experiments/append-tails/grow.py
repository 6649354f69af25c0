#!/usr/bin/env python3
"""grow.py AZURITE SPOOR_LAB LINES SPOOR...: what one blob costs each SPOOR if it gains LINES sixty times."""

import base64
import hmac
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import time
import urllib.parse
import urllib.request
from contextlib import ExitStack
from pathlib import Path

AZURITE, LAB, LINES, *PROGRAMS = sys.argv[1:]
APPENDS = 60
DUMMY_KEY = b"spoor-lab"
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def signature() -> str:
    expiry, version = "2099-01-01T00:00:00Z", "2020-12-06"
    signed = f"spoorlab\nrwlac\nb\nsco\n\n{expiry}\n\n\n{version}\n\n"
    digest = base64.b64encode(hmac.digest(DUMMY_KEY, signed.encode(), "sha256")).decode()
    return urllib.parse.urlencode(
        {"sv": version, "ss": "b", "srt": "sco", "sp": "rwlac", "se": expiry, "sig": digest}
    )


def minute_of_events(minute: int) -> bytes:
    events = (
        {
            "time": f"2026-03-01T10:{minute:02}:{line * 60 // int(LINES):02}Z",
            "category": "SignInLogs",
            "operationName": "Sign-in activity",
            "callerIpAddress": f"10.{random.randrange(256)}.{random.randrange(256)}.9",
            "correlationId": f"{random.getrandbits(128):032x}",
            "properties": {"userPrincipalName": f"u{random.randrange(2000)}@example.com"},
        }
        for line in range(int(LINES))
    )
    return "".join(json.dumps(event) + "\n" for event in events).encode()


def start(stack: ExitStack, command: list[str], environment: dict[str, str]) -> tuple[str, int]:
    log = stack.enter_context(tempfile.NamedTemporaryFile())  # noqa: SIM115
    process = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
    stack.callback(process.wait)
    stack.callback(process.kill)
    while not (found := re.search(r"listen\w+ on (\S+)\s", Path(log.name).read_text())):
        assert process.poll() is None, Path(log.name).read_text()
        time.sleep(0.1)
    return found[1], process.pid


def cpu_seconds(pid: int) -> float:
    return sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:17])) / 100


def measure(stack: ExitStack, spoor: str, parts: list[bytes], keeps_versions: bool) -> str:
    scratch, key = stack.enter_context(tempfile.TemporaryDirectory()), base64.b64encode(DUMMY_KEY).decode()
    environment = {"PATH": os.environ["PATH"], "HOME": scratch, "AZURITE_ACCOUNTS": f"spoorlab:{key}"}
    options = [
        "--blobHost",
        "127.0.0.1",
        "--blobPort",
        "0",
        "--disableTelemetry",
        "--inMemoryPersistence",
        "--silent",
    ]
    account = "spoorlab:" + json.dumps({"isBlobVersioningEnabled": keeps_versions})
    azure, _ = start(stack, [AZURITE, *options, "--accountConfigAsJson", account], environment)
    options = [f"--dir={scratch}/front", "--listen=127.0.0.1:0", "--latency=none", f"--upstream={azure}"]
    front, _ = start(stack, [LAB, "store", *options], environment)
    environment |= {"AZURE_STORAGE_ENDPOINT": f"{front}/spoorlab", "AZURE_STORAGE_KEY": key}
    node, pid = start(
        stack, [spoor, "node", f"--index={scratch}/index", "--listen=127.0.0.1:0", "--cores=2"], environment
    )

    def put(target: str, body: bytes = b"", kind: str | None = None) -> None:
        headers = {"content-type": "application/octet-stream"} | ({"x-ms-blob-type": kind} if kind else {})
        HTTP.open(
            urllib.request.Request(f"{azure}/spoorlab/logs{target}{signature()}", body, headers, method="PUT")
        )

    def run(*arguments: str) -> str:
        command = [spoor, *arguments, "--server", node]
        return subprocess.run(command, env=environment, check=True, capture_output=True, text=True).stdout

    put("?restype=container&")
    run("source", "add", "logs", "az://logs")
    before, began = cpu_seconds(pid), time.monotonic()
    if len(parts) == 1:
        put("/PT1H.json?", parts[0], "BlockBlob")
        run("status", "--wait")
    else:
        put("/PT1H.json?", kind="AppendBlob")
        for part in parts:
            put("/PT1H.json?comp=appendblock&", part)
            run("status", "--wait")
    cpu, seconds = cpu_seconds(pid) - before, time.monotonic() - began
    stats = json.load(HTTP.open(f"{front}/_lab/stats"))
    assert str(APPENDS * int(LINES)) in run("search", "/Sign.in/ | count").replace(",", "")
    gets = next(area["get"] for area in stats.values() if "get" in area)
    fetched = gets["bytes_out"] / sum(map(len, parts))
    return f"{fetched:.2f} times its size in {gets['requests']} GETs, {cpu:.2f} CPU-s in {seconds:.0f} s"


def main() -> None:
    random.seed(1)
    parts = [minute_of_events(minute) for minute in range(APPENDS)]
    print(f"{sum(map(len, parts)) / 1e6:.1f} MB")
    ways = {
        "written once": ([b"".join(parts)], False),
        "no versioning": (parts, False),
        "versioning": (parts, True),
    }
    for way, (written, keeps_versions) in ways.items():
        for spoor in PROGRAMS:
            with ExitStack() as stack:
                figures = measure(stack, spoor, written, keeps_versions)
            print(f"{spoor}, {way}: {figures}, load {os.getloadavg()[0]:.0f}", flush=True)


if __name__ == "__main__":
    main()
