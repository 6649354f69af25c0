"""Uses each tool through the official client, over HTTP and through `spoor mcp`. See programs.rs.

mcp_client.py SERVER TOKEN SPOOR
"""

import asyncio
import importlib
import json
import sys
from typing import Any

# ruff: noqa: ANN401
mcp: Any = importlib.import_module("mcp")
over_http: Any = importlib.import_module("mcp.client.streamable_http")
httpx: Any = importlib.import_module("httpx2")

ANSWER_BYTES_MAX = 32_000


async def use_tools(client: Any) -> None:
    async def call(tool: str, **arguments: Any) -> Any:
        result = await client.call_tool(tool, arguments)
        assert not result.is_error, result
        assert json.loads(result.content[0].text) == result.structured_content
        assert len(result.content[0].text.encode()) < ANSWER_BYTES_MAX
        return result.structured_content

    tools = (await client.list_tools()).tools
    assert [tool.name for tool in tools] == ["hunt", "sweep", "fields", "alerts", "rules", "lists", "sources"]
    assert all(tool.annotations.read_only_hint for tool in tools)
    assert [source["name"] for source in (await call("sources"))["sources"]] == ["web"]

    counted = await call("hunt", query="10.1.2.3 | count by @source", **{"from": "9000d"})
    assert (counted["status"], counted["results"]) == ("complete", [{"@source": "web", "count": 300}])
    first = await call("hunt", query="n>=270")
    rest = await call("hunt", query="n>=270", cursor=first["cursor"])
    assert (first["status"], rest["status"]) == ("cut", "complete")
    assert [line["record"] for line in first["results"] + rest["results"]] == list(range(300, 270, -1))
    for query, limit, note in [
        ("* | count by n, note, ip, user, time", 300, "did not fit"),
        ("n=7", 1, "[cut: ...]"),
        ("* | stats values(n)", 1, "[cut: ...]"),
        ("* | count by n", 5, "than are shown"),
    ]:
        cut = await call("hunt", query=query, limit=limit)
        assert (cut["status"], note in str(cut["notes"]), "cursor" in cut) == ("cut", True, False), query

    swept = await call("sweep", indicators=["evil.example", "10[.]1.2.3", "ev*l"])
    assert (swept["status"], swept["totals"]) == ("partial", {"seen": 1, "not_seen": 1, "not_searched": 1})
    assert [(it["query"], it["count"]) for it in swept["seen"]] == [("10.1.2.3", 300)]

    fields = await call("fields", source="web", filter="user=ann")
    assert fields["status"] == "complete"
    assert {"name": "user", "lines": 150, "example": "ann"} in fields["fields"]
    assert (await call("fields", source="web", filter="user=*"))["status"] == "cut"
    fields = await call("fields", source="web")
    user = next(it for it in fields["fields"] if it["name"] == "user")
    assert (fields["status"], user["lines"], user["top"]) == ("complete", 300, [["ann", 150], ["bob", 150]])

    assert [rule["id"] for rule in (await call("rules", text="FIRS"))["rules"]] == ["first"]
    newer = await call("alerts", limit=2)
    older = await call("alerts", cursor=newer["cursor"])
    assert (newer["status"], older["status"]) == ("cut", "complete")
    alerted = sorted((alert["source"], alert["record"]) for alert in newer["alerts"] + older["alerts"])
    assert alerted == [("web", 1), ("web", 2), ("web", 3)]

    refusals: list[tuple[str, dict[str, Any], str]] = [
        ("hunt", {"query": "a | rex b"}, "| parse message"),
        ("hunt", {"query": "*", "sources": ["payroll"]}, "no source named"),
        ("hunt", {"query": "*", "sources": []}, "is empty"),
        ("hunt", {"query": "*", "limit": 501}, "1 to 500"),
        ("hunt", {"query": "*", "since": "1d"}, "unknown field"),
        ("fields", {"source": "web", "filter": "* | count"}, "must give lines"),
        ("alerts", {"source": "payroll"}, "no source named"),
    ]
    for tool, arguments, reason in refusals:
        refused = await client.call_tool(tool, arguments)
        assert (refused.is_error, reason in refused.content[0].text) == (True, True), refused
    try:
        await client.call_tool("nothing", {})
    except mcp.MCPError as error:
        assert "no tool named" in str(error)
    else:
        raise AssertionError


async def main(server: str, token: str, spoor: str) -> None:
    async with httpx.AsyncClient(trust_env=False, timeout=120) as http:
        assert (await http.post(f"{server}/mcp", json={})).status_code == httpx.codes.UNAUTHORIZED
        http.headers["Authorization"] = f"Bearer {token}"
        command = mcp.StdioServerParameters(
            command=spoor, args=["mcp", "--server", server], env={"SPOOR_TOKEN": token}
        )
        # The newest version of the protocol, and the earlier ones that begin with a handshake.
        for mode in ["auto", "legacy"]:
            for way in [over_http.streamable_http_client(f"{server}/mcp", http_client=http), command]:
                async with mcp.Client(way, mode=mode) as client:
                    await use_tools(client)


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
