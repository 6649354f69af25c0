"""Writes logs whose addresses bunch as allocations do, and prints 200 addresses to look up.

Usage: bunched.py DIRECTORY [6]
"""

import ipaddress
import random
import sys
from collections.abc import Iterator

random.seed(1)
# 4,000 networks from /12 to /22, a few of them very busy.
networks = [(random.getrandbits(32), 32 - random.randint(12, 22)) for _ in range(4000)]
weights = [random.paretovariate(0.9) for _ in networks]


def addresses(count: int) -> Iterator[str]:
    for base, host_bits in random.choices(networks, weights, k=count):
        address = base >> host_bits << host_bits | random.getrandbits(host_bits)
        if sys.argv[2:]:
            # The network becomes a /32, with up to 4,096 /48s in it.
            site = address % 4096
            yield str(ipaddress.IPv6Address((1 << 29 | base >> 3) << 96 | site << 80 | address))
        else:
            yield ".".join(map(str, address.to_bytes(4, "big")))


for file in range(20):
    with open(f"{sys.argv[1]}/{file}.log", "w") as out:
        out.writelines(
            f"2026-03-01T10:00:00Z from {address}\n"
            for address in addresses(100_000 if sys.argv[2:] else 1_000_000)
        )
print(*addresses(200))
