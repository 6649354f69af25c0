"""Makes random pipelines in Spoor's language and in SQL, and has DuckDB answer them.

formulas.py DIR   writes DIR/logs/*.json and DIR/expected.json
"""

import importlib
import json
import random
import re
import sys
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

duckdb: Any = importlib.import_module("duckdb")

START = 1_772_359_200
WORDS = ["ann", "Ann", "bob", "zoë", "svc_backup", "a_b_c", "oracle"]

# By kind (Number, String, Time, Condition), the forms in both languages. Those with no hole come first.
FORMS = {
    "N": [
        ("n", "n"),
        ("price", "price"),
        ("3", "3"),
        ("tonumber(port)", "port::DOUBLE"),
        ("(<N> + <N>)", "({} + {})"),
        ("(<N> - <N>)", "({} - {})"),
        ("(<N> * <N>)", "({} * {})"),
        ("(<N> / 8)", "({} / 8)"),
        ("(<N> % 7)", "({} % 7)"),
        ("abs(<N>)", "abs({})"),
        ("round(<N>)", "round({})"),
        ("bin(<N>, 4)", "(floor({} / 4) * 4)"),
        ("min(<N>, <N>)", "least({}, {})"),
        ("len(<S>)", "length({})"),
        ("(<T> - <T>)", "(epoch({}) - epoch({}))"),
        ("hour(<T>)", "hour({})"),
        ("weekday(<T>)", "isodow({})"),
        ("if(<C>, <N>, <N>)", "if({}, {}, {})"),
    ],
    "S": [
        ("name", "name"),
        ("who", "who"),
        ('"Bob"', "'Bob'"),
        ("upper(<S>)", "upper({})"),
        ("substr(<S>, 2, 4)", "substr({}, 2, 4)"),
        ("concat(<S>, <S>)", "({} || {})"),
        ('replace(<S>, /[ab]+/, "x")', "regexp_replace({}, '[ab]+', 'x', 'g')"),
        ('mvindex(split(<S>, "_"), 1)', "string_split({}, '_')[2]"),
        ('trim(<S>, "ae")', "trim({}, 'ae')"),
        ('strftime(<T>, "%A_%B")', "strftime({}, '%A_%B')"),
        ("coalesce(<S>, <S>)", "coalesce({}, {})"),
        ("case(<C>, <S>)", "CASE WHEN {} THEN {} END"),
    ],
    "T": [
        ("@time", "time"),
        ("time(ended)", "ended"),
        ("(<T> + 90m)", "({} + INTERVAL 90 MINUTE)"),
        ("bin(<T>, 6h)", "time_bucket(INTERVAL 6 HOUR, {})"),
        ("max(<T>, <T>)", "greatest({}, {})"),
    ],
    "C": [
        ("isnull(who)", "(who IS NULL)"),
        ("<N> < <N>", "({} < {})"),
        ("<T> >= <T>", "({} >= {})"),
        ("<S> != <S>", "(lower({}) != lower({}))"),
        ("match(<S>, /^[a-c]/)", "regexp_matches({}, '^[a-c]')"),
        ("(<C> AND <C>)", "({} AND {})"),
        ("(<C> OR <C>)", "({} OR {})"),
        ("NOT <C>", "(NOT {})"),
    ],
}


def formula(rng: random.Random, kind: str, depth: int) -> tuple[str, str]:
    ours, sql = rng.choice([form for form in FORMS[kind] if depth > 0 or "{}" not in form[1]])
    parts = [formula(rng, hole, depth - 1) for hole in re.findall(r"<(\w)>", ours)]
    return re.sub(r"<\w>", "{}", ours).format(*(it[0] for it in parts)), sql.format(*(it[1] for it in parts))


def stamp(second: int) -> str:
    return datetime.fromtimestamp(START + second, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def line(rng: random.Random, second: int) -> str:
    fields = {
        "n": rng.randint(-50, 50),
        "price": rng.randint(-400, 400) / 4,
        "name": rng.choice(WORDS),
        "ended": stamp(rng.randrange(900_000)),
        "said": f"login of x{rng.choice(WORDS)} port {rng.randrange(2000)}",
    }
    return json.dumps({"time": stamp(second)} | {k: v for k, v in fields.items() if rng.randrange(8)}) + "\n"


def pipeline(rng: random.Random) -> tuple[str, str]:
    n, s, g, c = (formula(rng, kind, depth) for kind, depth in [("N", 2), ("S", 3), ("S", 1), ("C", 2)])
    percent, word = rng.choice([0, 5, 50, 95, 99.9, 100]), rng.choice(WORDS)
    where = rng.choice([("c = true", c[1])] * 3 + [(f'who = "{word}"', f"lower(who) = lower('{word}')")])
    ours = (
        rf"* | parse said /of x(?<who>\S+) port (?<port>\d+)/ | eval x = {n[0]}, s = {s[0]}, g = {g[0]},"
        f" c = {c[0]} | where {where[0]}"
        f" | stats count, sum(x), p{percent}(x), values(s), first(s), last(s) by g"
        " | eval mean = sum(x) / count"
    )
    sql = (
        f"SELECT g, count(*), sum(x), quantile_cont(x, {percent / 100:.3f}),"
        " list_sort(list(DISTINCT s) FILTER (s IS NOT NULL)), arg_min(s, time), arg_max(s, time),"
        f" sum(x) / count(*) FROM (SELECT time, ({n[1]})::DOUBLE x, {s[1]} s, {g[1]} g"
        f" FROM lines WHERE {where[1]}) GROUP BY g ORDER BY g NULLS LAST"
    )
    return ours, sql


def sequence(rng: random.Random) -> tuple[str, str]:
    """Compares each line with the one before it in its group."""
    n, t, g, c = (formula(rng, kind, depth) for kind, depth in [("N", 2), ("T", 1), ("S", 1), ("C", 1)])
    ours = (
        rf"* | parse said /of x(?<who>\S+) port (?<port>\d+)/ | eval x = {n[0]}, t = {t[0]}, g = {g[0]}"
        f" | delta x, t as gap, n as north, price as east by g | eval c = {c[0]},"
        " km = distance(n - north, price - east, n, price) | where c = true"
        " | parse all said /(?<digit>[0-9])/ | stats count, count(delta), sum(delta), stdev(delta),"
        " stdev(gap), min(gap), max(km), sum(digit) by g"
    )
    haversine = (
        "2 * 6371.0088 * asin(sqrt(sin(radians(n - lag(n) OVER w) / 2) ^ 2"
        " + cos(radians(n)) * cos(radians(lag(n) OVER w)) * sin(radians(price - lag(price) OVER w) / 2) ^ 2))"
    )
    sql = (
        "SELECT g, count(*), count(delta), sum(delta), stddev_samp(delta), stddev_samp(gap), min(gap),"
        " round(max(km), 3), sum(list_sum(regexp_extract_all(said, '[0-9]')::INT[]))"
        f" FROM (SELECT *, x - lag(x) OVER w delta, epoch(t) - epoch(lag(t) OVER w) gap, {haversine} km"
        f" FROM (SELECT *, ({n[1]})::DOUBLE x, {t[1]} t, {g[1]} g FROM lines)"
        f" WINDOW w AS (PARTITION BY g ORDER BY time)) WHERE {c[1]} GROUP BY g ORDER BY g NULLS LAST"
    )
    return ours, sql


def main() -> None:
    rng, folder = random.Random(1), Path(sys.argv[1])
    (folder / "logs").mkdir()
    seconds = rng.sample(range(900_000), 2000)
    for file in range(4):
        (folder / f"logs/{file}.json").write_text("".join(line(rng, it) for it in sorted(seconds[file::4])))
    duckdb.sql(
        r"CREATE TABLE lines AS SELECT *, nullif(regexp_extract(said, 'of x(\S+)', 1), '') who,"
        rf" nullif(regexp_extract(said, 'port (\d+)', 1), '') port FROM read_json('{folder}/logs/*.json',"
        " columns = {time: TIMESTAMP, n: DOUBLE, price: DOUBLE, name: TEXT, ended: TIMESTAMP, said: TEXT})"
    )
    queries = [make(rng) for make in [pipeline] * 300 + [sequence] * 100]
    expected = {ours: duckdb.sql(sql).fetchall() for ours, sql in queries}
    (folder / "expected.json").write_text(json.dumps(expected))


if __name__ == "__main__":
    main()
