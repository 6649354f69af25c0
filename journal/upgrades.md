# Upgrades

## The problem

An upgrade stopped every node, and then indexed everything again: 48 days on twelve machines at Harborline's size, by extrapolation.

## Mixing releases

| | Why not |
|---|---|
| A version on each call, agreed by each pair of nodes | Says nothing of what may be stored, and every release would need two mechanisms |
| A command that finishes the upgrade | One more step to forget. Keeping one old node running gives the same delay |
| A register that holds the format | An old node would have to decode the snapshot to learn that it cannot |
| **One number in the head, which the leader raises** | |

The leader raises it to the least that the nodes report. A node counts for as long as its pins would, and a new leader waits that long. The 30 seconds bear
only on who is left behind. Safety comes from the head: every search confirms it and every commit swaps it, and a program that does not know its format does neither.

Workers need no format. They were started from the program's path, so installing a release gave a running node workers of another. They now start from `/proc/PID/exe`.

Only format 4 exists, so no writer branches on it yet, and nothing checks that a later release keeps the old shapes while it must.

The test needs two programs. An option or a variable for that could be set by a user, and a second build takes minutes. So the test changes the one byte of the program
that holds its latest format. Its load balancer never tries again. One run had 2,022 hunts, five restarts and a hung node, and no hunt failed.

Every other seed of the simulation replaces its machines through faults. A leader there seldom lasts a lease, so of 120 seeds only 6 refused an old node's start, and 1 stopped an old node that woke.

## Which files read otherwise

The wish was a rule from the ledger and the index. For 0.3.0 there is no exact one. The ledger has no formats, and a block names only its layout, in which any line may be of any format.
Nor do terms tell: `10:00:00,4417+02:00` is now read otherwise and `10:00:00;4417+02:00` is not, and no term holds that comma.

| | Why not |
|---|---|
| Index again the blocks that have `message`, `log` or `httpRequest` | Misses the comma and stray lines of text, and is a list that each change must remember |
| Compare a sample of each source | Misses the rare line, which is the one that a hunt is for |
| **Read each file both ways, and compare** | |

`experiments/upgrade-comparison/run.py` indexes logs with 0.3.0 itself, upgrades, and compares every record, time and field with a fresh index.

| Logs | Files | Show other fields or times | Indexed again | Differ from a fresh index |
|---|--:|--:|--:|--:|
| Real samples and cases of bugs | 173 | 15 | those 15, and 3 with undecoded text | 0 |
| Generated, eleven sources | 64 | 0 | 0 | 0 |

At first all syslog was indexed again, because a message of pairs had gained the name of a format and nothing else. The comparison now passes over that name.

With `--cost`, on 2 GB of generated logs and the Sigma rules, the upgrade took 13.6, 13.4 and 12.9 CPU seconds, and indexing again 23.3, 23.9 and 22.8 (release build, load 40 on 32 cores).
That is 1.75 times less, or 27 days for 48, and it writes no segment. The guess had been seven times. The comparison parses each record twice, which is the likely cause; it was not profiled.

A parse that never asks for the edition need not be repeated, but that is not built.

A rule such as "fewer than three" would judge old windows on the changed files alone. So a source that one reads is indexed again whole.

## Old readings in the main path

Old editions still branch in the reader, in some 200 places. A migration cannot replace them: a block whose file is archived or gone must go on matching its terms and times, and the others must
until their turn. A frozen reader for each release would be one module, of 12,700 lines for 0.3.0-dev and 17,800 for 0.3.0, each with a record type of its own. The comparison above needs the last edition too.

## The upgrade from 0.4.0

It fetches only the files that [a survey](surveys.md) has marked. The comparison above still decides which of those are indexed again.
