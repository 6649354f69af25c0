#!/usr/bin/env python3
"""A month's bill on S3, from the requests in measured.json and list prices. The index has its full size."""

import argparse
import json
import math
from dataclasses import dataclass, fields
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

MEASURED = json.loads(Path(__file__).with_name("measured.json").read_text())
MONTH_DAYS = 365 / 12
MONTH_SECONDS = MONTH_DAYS * 86_400


class Prices(NamedTuple):
    tb_month: float
    million_gets: float
    million_puts: float
    tb_read: float
    least_days: int


PRICES = {
    "STANDARD": Prices(23, 0.4, 5, 0, 0),
    "STANDARD_IA": Prices(12.5, 1, 10, 10, 30),
    "GLACIER_IR": Prices(4, 10, 20, 30, 90),
}
VCPU_HOUR = 0.04

# Shares of the logs, and sizes, from journal/router.md and the policies in crates/upkeep.
ROUTER_SHARE = 0.004
KEY_SHARE = 0.014
SEGMENT_LOGS_TB = 3.0
ROUTER_LOGS_TB = [1540 / 8**step for step in range(3)]
ROUTER_BUFFERS_MB = 100
OBJECT_TB = 256e-6
# Of segments too large for a short run to have merged or routed.
LATER_MERGES = 2.0
# A segment is not moved this soon before it expires.
SOON_DAYS = 21
# The default of spoor-lab load: lines found, and the share of hunts.
MIX = {0: 0.40, 1: 0.20, 20: 0.35, 1000: 0.04, 10000: 0.01}


@dataclass
class Company:
    tb_a_day: float = 30
    kept_days: float = 365
    segment_share: float = 0.035
    vcpus: float = 48
    listing_dollars: float = 440
    hunts_a_day: float = 20_000
    substring_hunts_a_day: float = 200
    swept_indicators_a_day: float = 100_000
    after_days: float = 30
    # A segment that has no final router waits so many times as long. A lifecycle rule would have 1.
    longest_wait: float = 2
    # How often each cold segment is read whole for a rewrite, as it expires.
    rewrites: float = 0
    # Likewise its keys, for its router.
    router_rebuilds: float = 0


def of_one_hunt(lines: int, what: str) -> float:
    if lines <= 1000:
        return float(MEASURED["hunts"][str(lines)][what])
    # In a scaled-down year, more lines than that share rows and blocks. In a true one they share only segments.
    if what in ("get", "put"):
        return of_one_hunt(1000, what) * lines / 1000
    segments = MEASURED["hunts"]["segments"]["GLACIER_IR"]
    reads, of_1000 = (count + segments * -math.expm1(-count / segments) for count in (lines, 1000))
    return float(of_one_hunt(1000, what) * reads / of_1000)


def of_questions(it: Company, what: str) -> float:
    """In a month, if every finished segment were cold. Each question is new, and covers all that is kept."""
    years = it.tb_a_day * it.kept_days / 11_000
    # Routers and their false probes grow with the index. A smaller one is charged as a whole year.
    absent = of_one_hunt(0, what) * (1 if what == "put" else max(years, 1))
    hunt = (
        absent + sum(share * of_one_hunt(lines, what) for lines, share in MIX.items()) - of_one_hunt(0, what)
    )
    substring = float(MEASURED["hunts"]["substring"][what]) * years
    swept = 0 if what == "put" else absent
    a_day = it.hunts_a_day * hunt + it.substring_hunts_a_day * substring + it.swept_indicators_a_day * swept
    return a_day * MONTH_DAYS


def of_landing(it: Company, what: str) -> float:
    nodes = "2" if it.tb_a_day <= 0.1 else "3" if it.tb_a_day <= 3 else "12"
    counted = MEASURED["landing"][nodes]
    return (
        float(counted[what] * counted["due"] / counted["landed"]) * max(it.tb_a_day / 30, 1) * MONTH_SECONDS
    )


def bill(it: Company, cold: Prices) -> dict[str, float]:
    hot = PRICES["STANDARD"]
    # The days of logs in each size of router that is ever built, the largest first, with its members.
    routers = [(tb / it.tb_a_day, tb / SEGMENT_LOGS_TB) for tb in ROUTER_LOGS_TB]
    routers = [(span, members) for span, members in routers if span <= it.kept_days]
    # A router is built when its last member comes. These are the ages at which those of a final one then move.
    waits = [(step + 0.5) / 1000 * ROUTER_LOGS_TB[0] / it.tb_a_day for step in range(1000)]
    ages = [min(max(wait, it.after_days), it.after_days * it.longest_wait) for wait in waits]
    cold_days = it.kept_days - fmean(ages)
    if cold == hot or cold_days < SOON_DAYS:
        cold_days = 0
    cold_share, daily_tb = cold_days / it.kept_days, it.tb_a_day * it.segment_share
    moved_tb = daily_tb * MONTH_DAYS if cold_days else 0

    # What upkeep reads: the share of each segment, the MB in a request, and the share of that which is cold.
    keys = KEY_SHARE / it.segment_share
    reads = [(LATER_MERGES, 1.5, 0.0), (it.rewrites, 16, 1.0), (it.router_rebuilds * keys, 0.8, 1.0)]
    for span, members in routers:
        is_cold = fmean(wait % span > age for wait, age in zip(waits, ages, strict=True))
        reads.append((keys, min(ROUTER_BUFFERS_MB / members, 8), is_cold))
    upkeep = sum(
        moved_tb * share * is_cold * (cold.tb_read + cold.million_gets / mb) for share, mb, is_cold in reads
    )
    cold_gets = of_questions(it, "cold_get")
    hot_gets = of_questions(it, "get") + cold_gets * (1 - cold_share) + of_landing(it, "get")
    hot_gets += sum(daily_tb * MONTH_DAYS * share * 1e6 / mb for share, mb, _ in reads)
    # The oldest router is half expired on average.
    routed_days = it.kept_days + max(routers, default=(0, 0))[0] / 2
    return {
        "Machines": it.vcpus * VCPU_HOUR * MONTH_DAYS * 24,
        "Routers": it.tb_a_day * routed_days * ROUTER_SHARE * hot.tb_month,
        "Segments in Standard": daily_tb * (it.kept_days - cold_days) * hot.tb_month,
        "Cold segments": moved_tb / MONTH_DAYS * max(cold_days, cold.least_days) * cold.tb_month,
        "Moving them": moved_tb
        / OBJECT_TB
        * (cold.million_puts + hot.million_gets + cold.million_gets)
        / 1e6,
        "Questions: cold requests": cold_gets * cold_share * cold.million_gets / 1e6,
        "Questions: cold bytes": of_questions(it, "cold_bytes") * cold_share / 1e12 * cold.tb_read,
        "Upkeep's cold reads": upkeep,
        "Other GETs": hot_gets * hot.million_gets / 1e6,
        "PUTs": (of_questions(it, "put") + of_landing(it, "put")) * hot.million_puts / 1e6,
        "Listings and notifications": it.listing_dollars,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for field in fields(Company):
        parser.add_argument(
            f"--{field.name.replace('_', '-')}",
            type=float,
            default=field.default,
            metavar="N",
            help="%(default)s",
        )
    company = Company(**vars(parser.parse_args()))
    bills = [bill(company, prices) for prices in PRICES.values()]
    print(f"| Dollars a month | {' | '.join(PRICES)} |\n|---|--:|--:|--:|")
    for row in bills[0]:
        print(f"| {row} | {' | '.join(f'{it[row]:,.0f}' for it in bills)} |")
    print(f"| **In all** | {' | '.join(f'**{sum(it.values()):,.0f}**' for it in bills)} |")


if __name__ == "__main__":
    main()
