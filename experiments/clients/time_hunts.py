#!/usr/bin/env python3
"""Times hunts through the API, the command line and the page, against a node of `spoor-lab peak DIR --hold`.

Usage: time_hunts.py SPOOR DIR SERVER CHROMIUM
"""

import itertools
import json
import pathlib
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from typing import Any

from playwright.sync_api import Page, sync_playwright  # type: ignore[import-not-found, unused-ignore]

# By the lines found.
REPEATS = {0: 9, 20: 9, 1000: 5, 10000: 3}
PAGE_LINES = 200
QUIET_BROWSER = [
    "--disable-background-networking",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]
# Runs in the page, since the driver's own polling would add up to 100 ms.
WATCH = """([outcome, total]) => {
  window.timed = new Promise((resolve) => addEventListener("keydown", () => {
    const started = performance.now();
    let shown, counted;
    const look = () => {
      const waited = performance.now() - started;
      if (new RegExp(outcome).test(document.querySelector(".outcome")?.textContent)) shown ??= waited;
      const peak = document.querySelector(".peak")?.textContent ?? "";
      const isChecked = !total || peak.startsWith(`${total} in all`);
      if (shown && (isChecked || peak.startsWith(`Up to ${total},`))) counted ??= waited;
      if (shown && isChecked) resolve([shown, counted, waited]);
      else if (waited > 60000) resolve(document.body.innerText);
      else requestAnimationFrame(look);
    };
    requestAnimationFrame(look);
  }, { once: true, capture: true }));
}"""

spoor, directory, server, chromium = sys.argv[1:]
planted: list[dict[str, Any]] = json.loads(pathlib.Path(directory, "indicators.json").read_text())


def queries(hits: int) -> Iterator[str]:
    """Only large hunts are ever repeated, and a node does not remember those."""
    return itertools.cycle(it["query"] for it in planted if (it["kind"], it["hits"]) == ("ipv4", hits))


def by_api(query: str, hits: int) -> float:
    body, started = json.dumps({"query": query}).encode(), time.perf_counter()
    request = urllib.request.Request(f"{server}/api/v1/search", body, {"content-type": "application/json"})
    with urllib.request.urlopen(request) as reply:
        text = reply.read()
    waited = time.perf_counter() - started
    summary = json.loads(text.splitlines()[-1])
    assert (summary["status"], summary["lines"]) == ("complete", hits), summary
    return waited * 1000


def by_command(query: str, hits: int) -> float:
    started = time.perf_counter()
    ended = subprocess.run([spoor, "search", query, "--server", server], capture_output=True, check=False)
    waited = time.perf_counter() - started
    assert (ended.returncode, ended.stdout.count(b"\n")) == (0 if hits else 1, hits), ended.stderr
    return waited * 1000


def by_page(page: Page, query: str, hits: int) -> list[float]:
    """From the Enter key until the lines are shown, until their total is too, and until that has been checked."""
    page.goto(f"{server}/#/search")
    page.reload()
    page.get_by_label("Query").fill(query)
    if hits > PAGE_LINES:
        page.evaluate(WATCH, [f"the newest {PAGE_LINES} lines", f"{hits:,}"])
    else:
        page.evaluate(WATCH, [f"Complete · ({hits}|no) " if hits == 0 else f"Complete · {hits} lines", ""])
    page.keyboard.press("Enter")
    timed = page.evaluate("window.timed")
    assert isinstance(timed, list), timed
    return timed


with sync_playwright() as playwright:
    page = playwright.chromium.launch(executable_path=chromium, args=QUIET_BROWSER).new_page()
    print("| Median ms | API | Command line | Page: lines | Page: total | Checked |")
    for hits, repeats in REPEATS.items():
        asked = queries(hits)
        rounds = [
            [by_api(next(asked), hits), by_command(next(asked), hits), *by_page(page, next(asked), hits)]
            for _ in range(repeats)
        ]
        medians = [f"{statistics.median(column):.0f}" for column in zip(*rounds, strict=True)]
        print(f"| {hits:,} lines |", " | ".join(medians), "|", flush=True)
