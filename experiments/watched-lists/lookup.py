"""Looks up a generated table of networks with a real node, and checks the answers against DuckDB.

lookup.py SPOOR FOLDER [NETWORKS] [LINES]
"""

import ipaddress
import json
import random
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import duckdb
from measure import Node

IPV4_PREFIXES = [24] * 6 + [23, 22, 22, 25, 26, 28, 20, 16, 32]


def write_table(path: Path, networks: int, dice: random.Random) -> None:
    """In no order, nested, and a tenth of them IPv6."""
    keys: set[str] = set()
    while len(keys) < networks:
        if dice.random() < 0.1:
            keys.add(f"2a00:{dice.randrange(1, 256):x}:{dice.randrange(1, 65536):x}::/48")
        else:
            prefix = dice.choice(IPV4_PREFIXES)
            first = dice.randrange(1 << 24, 223 << 24) >> (32 - prefix) << (32 - prefix)
            if prefix > 16 or dice.random() < 0.1:
                keys.add(f"{ipaddress.IPv4Address(first)}/{prefix}")
    rows = sorted(keys)
    dice.shuffle(rows)
    with path.open("w") as table:
        table.write("network,country,city,asn,latitude\n")
        for key in rows:
            city = dice.randrange(50_000)
            country = chr(65 + city % 13) + chr(65 + city % 17)
            table.write(f"{key},{country},Town{city},{dice.randrange(70_000)},{city % 9000 / 100}\n")


def write_logs(folder: Path, lines: int, dice: random.Random) -> None:
    """Nearly every address is another, which is the worst case."""
    for number in range(20):
        with (folder / f"{number}.json").open("w") as log:
            for line in range(lines // 20):
                if dice.random() < 0.1:
                    ip = f"2a00:{dice.randrange(1, 256):x}:{dice.randrange(1, 65536):x}::1"
                else:
                    ip = str(ipaddress.IPv4Address(dice.randrange(1 << 24, 223 << 24)))
                log.write(json.dumps({"ip": ip, "user": f"user{line % 50_000}x", "bytes": line}) + "\n")


def join(folder: Path) -> duckdb.DuckDBPyConnection:
    """The table `joined` has each line with the row of its narrowest network."""
    database = duckdb.connect(config={"threads": 4, "memory_limit": "3GB"})
    database.execute(f"""
        CREATE MACRO part(text, n) AS split_part(split_part(text, '/', 1), '.', n)::BIGINT;
        CREATE MACRO bits(text) AS ((part(text, 1) * 256 + part(text, 2)) * 256 + part(text, 3)) * 256 + part(text, 4);
        CREATE TABLE geo AS FROM read_csv('{folder}/geo.csv', all_varchar = true);
        CREATE TABLE logs AS SELECT row_number() OVER () AS id, * FROM read_json('{folder}/logs/*.json');
        CREATE TABLE candidates AS
            SELECT id, prefix, prefix || '/' || (bits(ip) >> (32 - prefix)) AS key
            FROM (FROM logs WHERE ip LIKE '%.%'), (SELECT unnest({sorted(set(IPV4_PREFIXES))}) AS prefix)
            UNION ALL SELECT id, 48, ip[:-2] || '/48' FROM logs WHERE ip LIKE '%:%';
        CREATE TABLE keyed AS
            SELECT *, split_part(network, '/', 2)::INT AS length, length || '/' || (bits(network) >> (32 - length)) AS key
            FROM (FROM geo WHERE network LIKE '%.%')
            UNION ALL SELECT *, 48, network FROM geo WHERE network LIKE '%:%';
        CREATE TABLE joined AS FROM logs LEFT JOIN (
            SELECT id, arg_max(country, prefix) AS country, arg_max(city, prefix) AS city, arg_max(asn, prefix) AS asn
            FROM candidates JOIN keyed USING (key) GROUP BY id) USING (id)
    """)
    return database


def workers_megabytes(node: Node) -> list[int]:
    """What each has at most taken, without the program's own pages."""
    tasks = Path(f"/proc/{node.process.pid}/task").glob("*/children")
    statuses = [Path(f"/proc/{child}/status").read_text() for it in tasks for child in it.read_text().split()]
    return [int(it.split("RssAnon:")[1].split()[0]) // 1000 for it in statuses if "RssAnon:" in it]


def search(node: Node, query: str) -> Counter[tuple[object, ...]]:
    began = time.monotonic()
    events = [json.loads(it) for it in node.run("search", query, "--output=jsonl").splitlines()]
    seconds, stats = time.monotonic() - began, events[-1]["stats"]
    assert events[-1]["status"] == "complete", events[-1]
    spent = (
        f"{stats['worker_cpu_seconds']:.2f} CPU s and {stats['index_bytes'] / 1e6:.1f} MB of index in workers"
    )
    print(f"{seconds:.2f} s, {spent}, which hold {sorted(workers_megabytes(node))} MB: {query}", flush=True)
    return Counter(tuple(it["values"].values()) for it in events if "values" in it)


def check(node: Node, database: duckdb.DuckDBPyConnection) -> None:
    lookup = "lookup geo by ip output"
    by_country = "SELECT country, count(*) FROM joined GROUP BY ALL"
    for query, sql in [
        ("bytes>=0 | count", "SELECT count(*) FROM joined"),
        (f"user77x | {lookup} city | fields ip, city", "SELECT ip, city FROM joined WHERE user = 'user77x'"),
        (
            f"user77x | count by ip | {lookup} city",
            "SELECT ip, count(*), any_value(city) FROM joined WHERE user = 'user77x' GROUP BY ip",
        ),
        (f"* | {lookup} country | count by country", by_country),
        (
            f"* | {lookup} country, city, asn | fields ip, country, city, asn",
            "SELECT ip, country, city, asn FROM joined",
        ),
        (
            f"bytes<20000 | stats count as n by ip | {lookup} country | stats sum(n) by country",
            "SELECT country, count(*) FROM joined WHERE bytes < 20000 GROUP BY ALL",
        ),
    ]:
        with node.measured("    the node"):
            assert search(node, query) == Counter(database.execute(sql).fetchall()), query


def check_while_replaced(node: Node, folder: Path) -> None:
    """Every answer is wholly of the old table or wholly of the new."""
    rows = (folder / "geo.csv").read_text()
    (folder / "next.csv").write_text(rows.replace(",AA,", ",ZZ,").replace(",BB,", ",YY,"))
    query = "bytes<5000 | lookup geo by ip output country | count by country"
    answers = [search(node, query)]
    with node.measured("replaced, with a hundredth of the rows changed, under searches"):
        adding = threading.Thread(target=node.run, args=("list", "add", "geo", f"{folder}/next.csv"))
        adding.start()
        while adding.is_alive():
            answers.append(search(node, query))
    old, new = answers[0], search(node, query)
    renamed: dict[object, object] = {"AA": "ZZ", "BB": "YY"}
    assert new == Counter((renamed.get(country, country), count) for country, count in old)
    assert old != new and all(it in (old, new) for it in answers)


def main(program: str, place: str, networks: str = "3000000", lines: str = "2000000") -> None:
    folder, dice = Path(place), random.Random(1)
    if not (folder / "geo.csv").exists():
        (folder / "logs").mkdir(parents=True)
        write_table(folder / "geo.csv", int(networks), dice)
        write_logs(folder / "logs", int(lines), dice)
    database, node = join(folder), Node(program, folder)
    try:
        time.sleep(3)
        with node.measured("added"):
            node.run("list", "add", "geo", f"{folder}/geo.csv")
        node.run("source", "add", "logs", f"{folder}/logs")
        node.run("status", "--wait")
        check(node, database)
        check_while_replaced(node, folder)
        (folder / "one.csv").write_text("network,country,city,asn,latitude\n240.0.0.0/8,XX,None,1,0\n")
        with node.measured("one row appended"):
            node.run("list", "add", "geo", f"{folder}/one.csv", "--append")
    finally:
        node.process.terminate()
        node.process.wait()


if __name__ == "__main__":
    main(*sys.argv[1:])
