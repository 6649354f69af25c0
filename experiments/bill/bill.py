#!/usr/bin/env python3
"""A month's bill on S3, from the requests in measured.json and list prices. The index has its full size."""

import argparse
import json
import math
from dataclasses import dataclass, fields
from pathlib import Path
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

# Sizes, from journal/wide-routers.md and the policies in crates/upkeep.
ROUTER_SHARE = 0.0054
KEY_SHARE = 0.014
SEGMENT_LOGS_TB = 3.0
FULL_ROUTER_LOGS_TB = 1540
LARGEST_ROUTERS = 6
CLASS_RATIO = 8
ROUTER_WRITES = 29
OBJECT_TB = 256e-6
READ_MB = 1.5
# Of segments too large for a short run to have merged.
LATER_MERGES = 2.0
# From a line's landing to its final segment, which also has to fill.
MERGING_DAYS = 0.1
# Nothing is moved this soon before it expires.
SOON_DAYS = 21
# The default of spoor-lab load: lines found, and the share of hunts.
MIX = {0: 0.40, 1: 0.20, 20: 0.35, 1000: 0.04, 10000: 0.01}
# The class of segments and routers, and that of prints.
COLUMNS = [("STANDARD", "STANDARD"), *((name, "GLACIER_IR") for name in PRICES)]


@dataclass
class Company:
    tb_a_day: float = 30
    kept_days: float = 365
    # Without prints. Both are from journal/index-bytes.md.
    segment_share: float = 0.041
    print_share: float = 0.027
    vcpus: float = 48
    listing_dollars: float = 440
    hunts_a_day: float = 20_000
    substring_hunts_a_day: float = 200
    swept_indicators_a_day: float = 100_000
    after_days: float = 7

    @property
    def segments(self) -> float:
        return self.tb_a_day * self.kept_days / SEGMENT_LOGS_TB


def met(lines: int, segments: float) -> float:
    """The segments that so many scattered lines lie in."""
    return segments * -math.expm1(-lines / segments)


def of_segments(it: Company, lines: int, what: str) -> float:
    """What a hunt's lines take from segments, were all cold: a probe of each that has one, and a row for each line."""
    hunts = MEASURED["hunts"]
    counted_segments = sum(hunts["segments"].values())
    counted = (
        (hunts[str(lines)][what] - hunts["0"][what]) * counted_segments / hunts["segments"]["GLACIER_IR"]
    )
    # A scaled-down segment has so few rows that one read gives them all.
    return float(counted * (met(lines, it.segments) + lines) / (2 * met(lines, counted_segments)))


def of_questions(it: Company, what: str) -> float:
    """In a month, from all that can be cold. Each question is new, and covers all that is kept."""
    hunts = MEASURED["hunts"]
    # Whatever the estate's size, it has a few largest routers, which name a few segments in vain.
    absent = hunts["0"][what] * LARGEST_ROUTERS / hunts["routers"]["GLACIER_IR"]
    hunt = absent + sum(share * of_segments(it, lines, what) for lines, share in MIX.items() if lines)
    substring = hunts["substring"][what] * it.segments / hunts["segments"]["GLACIER_IR"]
    a_day = it.hunts_a_day * hunt + it.substring_hunts_a_day * substring + it.swept_indicators_a_day * absent
    return float(a_day * MONTH_DAYS)


def of_landing(it: Company, what: str) -> float:
    nodes = "2" if it.tb_a_day <= 0.1 else "3" if it.tb_a_day <= 3 else "12"
    counted = MEASURED["landing"][nodes]
    return (
        float(counted[what] * counted["due"] / counted["landed"]) * max(it.tb_a_day / 30, 1) * MONTH_SECONDS
    )


def of_storage(daily_tb: float, hot_days: float, days: float, cold: Prices) -> float:
    """With the requests that move it."""
    hot = PRICES["STANDARD"]
    if cold == hot or days - hot_days < SOON_DAYS:
        return daily_tb * days * hot.tb_month
    moves = (
        daily_tb * MONTH_DAYS / OBJECT_TB * (cold.million_puts + hot.million_gets + cold.million_gets) / 1e6
    )
    return (
        daily_tb * (hot_days * hot.tb_month + max(days - hot_days, cold.least_days) * cold.tb_month) + moves
    )


def bill(it: Company, cold: Prices, for_prints: Prices) -> dict[str, float]:
    hot = PRICES["STANDARD"]
    final_days = MERGING_DAYS + SEGMENT_LOGS_TB / it.tb_a_day / 2
    hot_days = final_days + it.after_days
    cold_share = 0 if cold == hot or it.kept_days - hot_days < SOON_DAYS else 1 - hot_days / it.kept_days
    # The newest of the largest routers is half full on average, and the oldest half expired.
    router_days = max(FULL_ROUTER_LOGS_TB / it.tb_a_day, it.kept_days / LARGEST_ROUTERS)
    routed_days = it.kept_days + min(router_days, it.kept_days) / 2
    growing_days = router_days * (1 + 1 / CLASS_RATIO) / 2 if router_days < it.kept_days else routed_days

    questions = of_questions(it, "cold_get")
    lookups = (it.hunts_a_day + it.swept_indicators_a_day) * MEASURED["hunts"]["0"]["get"]
    log_reads = it.hunts_a_day * sum(lines * share for lines, share in MIX.items())
    rewritten = (it.segment_share + it.print_share) * LATER_MERGES + ROUTER_SHARE * ROUTER_WRITES
    upkeep_tb = it.tb_a_day * MONTH_DAYS * (rewritten + KEY_SHARE)
    hot_gets = (lookups + log_reads) * MONTH_DAYS + questions * (1 - cold_share) + of_landing(it, "get")
    hot_gets += upkeep_tb * 1e6 / READ_MB
    puts = it.hunts_a_day * MONTH_DAYS * MEASURED["hunts"]["0"]["put"] + of_landing(it, "put")
    puts += upkeep_tb / OBJECT_TB
    return {
        "Machines": it.vcpus * VCPU_HOUR * MONTH_DAYS * 24,
        "Routers": of_storage(it.tb_a_day * ROUTER_SHARE, growing_days + it.after_days, routed_days, cold),
        "Segments": of_storage(it.tb_a_day * it.segment_share, hot_days, it.kept_days, cold),
        "Prints": of_storage(it.tb_a_day * it.print_share, final_days, it.kept_days, for_prints),
        "Cold reads": cold_share
        * (questions * cold.million_gets / 1e6 + of_questions(it, "cold_bytes") / 1e12 * cold.tb_read),
        "Other requests": (hot_gets * hot.million_gets + puts * hot.million_puts) / 1e6,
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
    bills = [bill(company, PRICES[most], PRICES[prints]) for most, prints in COLUMNS]
    heads = (most if most == prints else f"{most}, prints in {prints}" for most, prints in COLUMNS)
    print(f"| Dollars a month | {' | '.join(heads)} |\n|---|--:|--:|--:|--:|")
    for row in bills[0]:
        print(f"| {row} | {' | '.join(f'{it[row]:,.0f}' for it in bills)} |")
    print(f"| **In all** | {' | '.join(f'**{sum(it.values()):,.0f}**' for it in bills)} |")


if __name__ == "__main__":
    main()
