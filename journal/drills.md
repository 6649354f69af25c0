# A check that fails on 698e884

## The problem

`spoor-lab check` passed on 698e884, with all the known bugs in it. Its faults are drawn at random and last 12.5 s at most. It accepts any refusal while
they last, and has no local logs and one kind of counting rule. CI needed a brief check that fails on that commit, and never by chance.

## Options

| | For | Against |
|---|---|---|
| More faults and load in `check` | One judge | 45 s of random draws cannot hold one fault of 35 s, let alone fifteen. Its judge thinks in versions of files, which a rotated log does not have |
| Bring in the [independent checker](../experiments/promise-check/README.md) | It fails on 698e884, and judges more kinds of question | Its plans take 100 to 380 s each on fixed ports, and 13 at once overloaded 32 cores. It holds failovers to 2.5 to 25 s, which gave 51 and 71 violations on a busy machine. It has one counting rule for buckets, and no races, false 200 or upgrade |
| **Drills beside `check`** | Each trouble is certain to happen, and to hit the node whose duty it threatens | A second, smaller judge |

We wrote [drills](../docs/internals/lab.md#drill). The independent checker stays independent, for longer runs.

## Decisions

**Every line has a text of its own, and its writer says which alerts it owes.** The judge then compares sets. One judge serves buckets, rotated logs and all counting rules.

**One wait serves for progress and recovery.** All that was written by now must be alerted, delivered and in a complete answer from each sound node, within the promised two minutes.
A fault lasts until that has been met, so a slow machine makes a drill longer and no weaker. With a load of 100 on 32 cores these waits mostly take 1 to 12 s.
The manual's tighter times of failover are left to the catalog's tests, on simulated time.

**The victim is found by its requests.** The node that stores blobs is counting, and the one that lists most discovers most. A node drawn at random would often have no duty to lose.

**Counting runs on the real clock.** A match that is later than its window's verdict needs two waits of two minutes, so that drill takes 4.5 minutes and the rest 1 to 3.
A fast clock would need libfaketime in CI, and would shorten every time limit of the nodes too.

## On 698e884

| Drill | What it reports |
|---|---|
| `rotation` | Half lines in answers, saved lines missing from complete ones, counts too high, a lag too low, and a gap that never closes after compression |
| `counting` | A historical alert mutes a live window, in all nine sliding rules. The drill ends there |
| `read-only`, `hung-writes` | The node stays a member, and no counting rule alerts |
| `no-listing` | That node's sources are not indexed |
| `long-cut` | The follower comes back to the member list without a store, and its sources are not indexed |
| `false-404` | Counted alerts are lost for good |
| `false-200` | A page passes for an empty listing, so the lag is about 1 s while lines have waited up to 11 s |
| `races` | 64 acknowledged changes are lost or made after a revocation |
| `audit` | Over 100 acknowledged searches and tokens have no record |
| `move` | The audit log is lost |
| `upgrade` | Only the audit records that a crash loses: that commit is upgraded to itself |
| `hung-reads`, `outage` | Nothing. The leader whose reads hang stalls only with a ledger of some 40,000 files, which is not brief |

## What they found

- A rotation just after a change of leader dropped the lag to 0.2 s while lines had waited 4.3 s, once in about 40 runs. It is mended.
- Before [writes were read back](reading-back.md), `false-200` lost 45 alerts to receipts for uploads that were not stored.

They do need some processor time. With all 14 confined to four cores, on a machine with a load of 230, the stand-in store itself timed out and most failed.
