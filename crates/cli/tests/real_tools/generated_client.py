"""Generates a client from a node's own description, and uses it. See programs.rs.

generated_client.py SERVER TOKEN DIR
"""

import importlib
import json
import os
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

# ruff: noqa: ANN401


def main(server: str, token: str, folder: str) -> None:
    tools = Path(sys.executable).parent
    os.environ.update(NO_PROXY="*", PATH=f"{tools}:{os.environ['PATH']}")
    options = [
        f"--url={server}/api/v1/openapi.json",
        "--output-path=spoor",
        "--meta=none",
        "--fail-on-warning",
    ]
    subprocess.run(["openapi-python-client", "generate", *options], check=True, cwd=folder)
    sys.path.insert(0, folder)
    models: Any = importlib.import_module("spoor.models")
    client = importlib.import_module("spoor").AuthenticatedClient(f"{server}/api/v1", token)

    def call(name: str, *path: str, **options: Any) -> Any:
        return importlib.import_module(f"spoor.api.default.{name}").sync(*path, client=client, **options)

    seen: list[int] = []
    request = models.Search(query="10.1.2.3", sources=["web"], limit=120, fields=True)
    while True:
        page = call("post_search_json", body=request)
        seen += [line.fields["n"] for line in page.lines]
        if not page.summary.cursor:
            break
        request.cursor = page.summary.cursor
    assert seen == list(reversed(range(300)))
    assert (page.summary.status, page.lines[-1].time) == ("complete", datetime(2026, 3, 1, 10, tzinfo=UTC))

    counting = models.Search(query="* | count by user", to=datetime(2026, 3, 1, 10, 1, tzinfo=UTC))
    counts = [{"user": "ann", "count": 31}, {"user": "bob", "count": 30}]
    assert [row.to_dict() for row in call("post_search_json", body=counting).rows] == counts
    assert json.loads(call("post_search", body=counting).splitlines()[-1])["status"] == "complete"
    assert call("post_search_json", body=models.Search(query="a | nothing")).span.start == len("a | ")

    swept = call("post_sweep_json", body=models.Sweep(indicators=["10.1.2.3", "evil.example", "ev*l"]))
    assert ([it.count for it in swept.indicators], [it.text for it in swept.rejected]) == ([301, 0], ["ev*l"])

    job = call("post_jobs", body=counting)
    while job.state == "running":
        time.sleep(0.1)
        job = call("get_jobs_id", job.id)
    assert [json.loads(it).get("values") for it in call("get_jobs_id_result", job.id).splitlines()] == [
        *counts,
        None,
    ]

    alert = json.loads(call("get_alerts", limit=1))
    assert call("get_alerts_id", alert["id"]).rule == "first"
    assert not call("post_explain", body=models.Search(query="10.1.2.3")).must_scan
    assert call("post_explain", body=models.Search(query="NOT user=ann")).must_scan
    assert (call("get_status").files_pending >= 0, call("get_whoami").name) == (True, "ada")


if __name__ == "__main__":
    main(*sys.argv[1:])
