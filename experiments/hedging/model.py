"""Compares rules for hedging under the stand-in's latency, with no processor time and no queue."""

import math
import random
from dataclasses import dataclass

HUNTS = 10_000
READ, WRITE = (27.0, 0.62), (60.0, 0.5)
ROUTERS, PAGES = 20, 10


@dataclass
class Rule:
    """When further copies of a request are sent, and the pause before a failed one is, in ms."""

    copies_at: tuple[float, ...]
    pause: float = 0.0
    sent: int = 0

    def wait(self, kind: tuple[float, float], slowness: float) -> float:
        answered, ended = math.inf, 0.0
        for at in (0.0, *self.copies_at):
            if at > min(answered, ended):
                break
            self.sent += 1
            end = at + kind[0] * random.lognormvariate(0, kind[1]) * slowness
            end += 1000 * random.lognormvariate(0, 0.8) if random.random() < 0.002 else 0
            ended = max(ended, end)
            answered = min(answered, end if random.random() > 0.01 else math.inf)
        return answered if answered < math.inf else ended + self.pause + self.wait(kind, slowness)


def report(name: str, read: Rule, put: Rule, head: Rule) -> None:
    """Prints a row for hunts that find nothing, whose audit record is stored meanwhile."""
    random.seed(1)
    searches, uploads = [], []
    for nth in range(HUNTS):
        slowness = 3 if nth % 50 == 0 else 1
        searches.append(sum(max(read.wait(READ, slowness) for _ in range(n)) for n in (ROUTERS, PAGES)))
        uploads.append(put.wait(WRITE, slowness) + head.wait(READ, slowness))
    columns = map(sorted, (searches, uploads, [max(pair) for pair in zip(searches, uploads, strict=True)]))
    waits = " | ".join(f"{it[HUNTS // 2]:.0f}; {it[HUNTS * 99 // 100]:.0f}" for it in columns)
    reads = read.sent / HUNTS / (ROUTERS + PAGES)
    print(f"| {name} | {waits} | {reads:.2f}; {put.sent / HUNTS:.2f}; {head.sent / HUNTS:.2f} |")


def main() -> None:
    old, old_put, early = (75, 225, 675), (250, 750), (43, 86, 172, 344)
    report("Before", Rule(old, 7.5), Rule(old_put, 7.5), Rule(old, 7.5))
    for name, *copies in [
        ("No pause before a first retry", old, old_put, old),
        ("And later hedges at twice the wait", (75, 150, 300), (250, 500), (75, 150, 300)),
        ("And reads at 1.6 medians", early, (250, 500), (75, 150, 300)),
        ("And uploads at 1.6 medians", early, (96, 192, 384), early),
        ("Or uploads at the median", early, (60, 120, 240), (27, 54, 108)),
        ("Or uploads twice at once", early, (0, 120, 240), (0, 54, 108)),
        ("Everything at the median", (27, 54, 108, 216), (60, 120, 240), (27, 54, 108)),
        ("Everything twice at once", (0, 54, 108), (0, 120, 240), (0, 54, 108)),
    ]:
        report(name, *map(Rule, copies))


if __name__ == "__main__":
    main()
