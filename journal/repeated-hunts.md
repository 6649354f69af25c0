# Remembering hunts

## The problem

Under skewed traffic Spoor lost to Quickwit: on four cores and 16 GB it answered 116 hunts a second per
core against 142, and 162 with Quickwit's split cache. We had assumed that a hunt of three round trips
needed no cache. It was bound by CPU: 8.3 ms a hunt with seven hits on average, and inflating a hit's block
takes about 1 ms. Quickwit keeps each split's result, so a popular indicator costs it almost nothing. At a
year's size the waste is larger still, since a repeat probes every one of 3,800 segments again.

## Options

| Option | A repeat costs | Why not |
|---|---|---|
| Smaller blocks | less, in proportion | Windows and postings grow with the number of blocks, and the index is already near 3% |
| Cache blocks in workers | one request a segment | Workers are short-lived, and a slice goes to whichever is free |
| Cache whole answers by catalog position | nothing | The position moves many times a second on a live cluster |
| Keep lines by segment, and trust them | nothing | A log file that was deleted would go unnoticed, and the manual promises a partial answer |
| **Keep lines by segment, and ask each file for one byte** | a request per file with a hit, and probes of new segments only | |

Only the last was built. [peers.md](peers.md) has what it gave.

The entry needs no list of the segments it covers. A segment that is live now and was added at or before
the entry's catalog position was live then, so one number says it. Lines whose segment was merged away are
dropped, and the successor, being newer, is probed.

If any file fails its check, the entry is ignored and the hunt runs in full. The cache therefore has no
code for partial answers, and cannot make one wrong.

## What it does not help

The figure that matters most, a first-time hunt. It also makes benchmarks lie: the same query twice on one
node is no longer cold, so the lab uses new indicators or new nodes for those figures.
