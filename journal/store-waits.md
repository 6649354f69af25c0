# Waiting less for the store

**Problem.** Each step of a small hunt is its slowest read, and its answer also waits for the audit record: an upload that was hedged only after 250 ms, and then a HEAD.

## When to hedge

[A model](../experiments/hedging/README.md) of the stand-in's latency, with 1% errors and slow spells, but no budgets, CPU or queue. A hunt is 20 reads and then 10, beside the record.
Waits are p50; p99, in ms. Requests are for each read; upload; HEAD.

| Calculated | Search | Record | Hunt | Requests |
|---|--:|--:|--:|--:|
| Before | 158; 346 | 94; 323 | 161; 373 | 1.07; 1.02; 1.07 |
| No pause before a first retry | 157; 346 | 94; 322 | 161; 372 | 1.07; 1.02; 1.07 |
| And later hedges at twice the wait | 157; 351 | 95; 325 | 161; 373 | 1.07; 1.02; 1.07 |
| And reads at 1.6 medians | 135; 289 | 95; 313 | 140; 337 | 1.27; 1.02; 1.07 |
| And uploads at 1.6 medians | 135; 297 | 94; 265 | 140; 313 | 1.27; 1.21; 1.26 |
| Or uploads at the median | 135; 291 | 93; 240 | 138; 299 | 1.27; 1.58; 1.61 |
| Or uploads twice at once | 135; 293 | 68; 210 | 135; 296 | 1.27; 2.02; 2.03 |
| Everything at the median | 118; 265 | 93; 241 | 123; 279 | 1.60; 1.58; 1.61 |
| Everything twice at once | 92; 247 | 68; 207 | 96; 259 | 2.03; 2.02; 2.03 |

- **Small hunts' reads are hedged at 1.6 medians**, within 30%. Going earlier would gain 15 to 40 ms more, but a hunt that finds nothing should take at most 60 requests, and a request is most of its CPU.
- **The record's upload is hedged at its median, and its HEAD is sent twice.** In simulated time that takes it from 96; 253 to 90; 189 (`urgent_uploads_are_quicker_at_the_median_and_in_the_tail`).
  Only uploading twice at once moves the median much. That gains a hunt 3 ms, and would write every record twice.
- **The first retry has no pause.** That gains about 1 ms, and costs nothing.
- **We tried the median for all requests**, with later hedges at twice the wait, and took it back. The model showed no gain, and three seeded fault tests failed with it and with early hedges in worker processes.
  In one, a sound node was avoided on a store that stalled 2% of reads. We did not find out whether that was the rule or only another draw.

At S3's list prices, a hunt of 100 reads costs at most $0.000015 more. Ten a second for a month would be $400.

## Connections and the pacer

Both come from [earlier trials on twelve machines](../experiments/unreleased-speed/README.md), where they paid only together: the p90 of the wait for a connection fell from 27 ms to 4.
The pacer now trusts a bucket that has been answering. Small hunts' threads replace the connections that S3 closes, for a minute, at up to ten handshakes a second for each thread and bucket.

## Measured

`spoor-lab peak --idle --kinds ipv4 --hunts 0:40,20:25` with [switches](../experiments/hedging/README.md), in this order. The search still began after the record was stored, and all hedges went by the median.
The load fell from 83 to 51 meanwhile, so differences under 20 ms mean nothing.

| Off | p50, ms: 0 lines; 20 | Requests | New connections |
|---|--:|--:|--:|
| All five | 267; 397 | 46; 111 | 4; 11 |
| None | 232; 352 | 50; 123 | 1; 5 |
| Early hedges of reads | 236; 362 | 46; 109 | 2; 4 |
| Those of the record | 239; 366 | 51; 127 | 2; 5 |
| Ready connections | 218; 349 | 52; 126 | 2; 7 |
| The pacer's trust | 209; 326 | 51; 125 | 1; 7 |
| All five | 252; 364 | 46; 110 | 3; 12 |
| None | 223; 348 | 51; 124 | 3; 5 |
| Reading a hedge's loser | 216; 353 | 52; 125 | 8; 28 |

Together they gain 15 to 45 ms for about a tenth more requests. **No one of them shows a gain by itself here.** Trust and ready connections are meant for bursts, which these hunts, made one after another, lack.
One pair of runs with files landing gave 420; 662 with all off and 267; 388 with none, but the load fell from 162 to 115 between them, so it shows nothing. Its requests rose from 41; 101 to 60; 130.

| Cost, on one node, one run each | Off | On |
|---|--:|--:|
| 10,000 lines from a bucket that takes 2,000 reads a second, with trust and early hedges: requests; refused | 14,901; 371 | 15,418; 678 |
| 200 hunts a second, with early hedges and ready connections: requests a hunt; refusals | 87; 1,515 | 89; 1,425 |
