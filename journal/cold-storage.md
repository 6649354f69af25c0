# Old segments in a colder class

The first sections are of 74140635, whose index had narrow routers and no prints. Its `bill.py` gave their figures. [The last](#with-wide-routers-and-prints) has today's.

**Problem.** A year of 30 TB a day cost $12,400 a month, of which $8,800 kept segments in Standard. The target was $8,000, with no loss of pruning.
All dollars here are calculated by [bill.py](../experiments/bill/README.md) from counted requests. The prices are S3's list prices as we know them, and were not checked against AWS.

## Which class

| Old segments in | A month | |
|---|--:|---|
| Standard | 12,422 | |
| Standard-IA | 8,908 | Cheapest from about 42,000 hunts a day |
| **Glacier Instant Retrieval** | **7,643** | Its requests cost more than its storage, $1,826 against $1,388. The target holds up to 25,000 hunts a day |
| Intelligent-Tiering | as Standard | One read warms a whole object for 30 days, and each of 1.4 million is read about 130 times a month |

Since the user's traffic decides, the class is a setting, and off by default.

## How it gets there

| Way | A month | |
|---|--:|---|
| A lifecycle rule on `segments/` at 30 days, and no change to Spoor | 9,171 | 9,049 at 51 days, its best age |
| Written cold by the final merge | 9,048 | No move, but all three sizes of router then read cold keys |
| A lifecycle rule at 51 days, and a setting that tells the policies of it | 7,889 | Two things to keep equal, and the best age depends on the day's volume. A rule cannot bring objects back, and the right to set one is the right to expire the bucket |
| **Spoor copies each object onto itself** | **7,643** | It needs no new right. Azure has a call for it |
| A copy under a new name, and a merge's commit | the same | Every router would lose its members. Not built |

Our first guess was the lifecycle rule, at $7,100. That left out what Spoor itself reads. Each of these rules gains, by itself:

| Rule | A month | Why |
|---|--:|---|
| A cold segment that is about to expire whole is not rewritten | 979 | Retention moves by the hour through a segment of 2.4 hours. So each was read whole, to drop an hour's lines two hours early |
| A segment waits for its final router | 368 | That build shares 96 MiB of buffers among 512 members, so its requests cost more than its bytes: $82 a TB in all |
| A router is not built again from cold members that are about to expire | 181 | Less about $30 for keeping it longer |

A cold segment whose sources have very different retentions is still rewritten, although that costs about $43 a TB and saves less. Expired lines should not stay for the sake of a bill.

Keeping the busiest table warm does not pay. An object of 256 MB breaks even at 500 GETs a month, and the block tables, a ninth of the bytes with about half of the reads, are near that.

## Safety

A move overwrites an object that may hold the only copy of some lines. On S3 that is atomic. But a server that knows no copying would take the request for an upload of nothing,
so each process first moves a scratch object and reads it back. A move is never hedged, and the class is asked before each try, since a second move is charged as a read and an early deletion.

One small register records each moved segment. A single watermark would have been smaller, but would count segments that were passed over. A restore brings the records back without the classes,
so each process checks each record once, with one HEAD.

The simulation's moves are a read and a later write, which can bring a deleted object back; the collector takes it as an orphan. One of its first seeds with a restore found that a segment
committed under a clock two days fast stayed warm for those days. Age is now a distance either way. Then 30 seeds passed, and 20 with a restore.
moto and Azurite take the moves, and MinIO refuses the class at the trial.

At the stand-in, with S3's latency, one node moved the 3,426 final segments of a scaled-down year at five a second. Those have one object each; true ones have 400, and their time is not known.

## With wide routers and prints

The index had grown to 7.3% of the logs, and the bill to $21,500. Each row adds to the one above.

| | A month | The large estate |
|---|--:|--:|
| No cold storage | 21,480 | 201,500 |
| Segments in Glacier Instant Retrieval after 30 days | 10,050 | 83,100 |
| After 7 days. A wide router is merged from routers, so a segment's keys are read once, within minutes, and it need not wait for its last router | 9,280 | 80,600 |
| The routers that have stopped growing too | 8,400 | 70,000 |
| Prints [packed tighter, and cold at once](index-bytes.md) | **8,220** | **69,000** |
| The target | 8,000 | 65,000 |

A hunt reads one page of each router, whatever it finds, so routers pay for Standard only from about 600,000 indicators a day. A router moves once no later one fits into it: by age alone, a small
estate's top router would go cold, and be read and replaced a month later. A cold router is not built again for its members' last three weeks, which would cost $280 to save $15.

The simulation found that a router's mended object stayed warm under the record of the old one. A record now has a fingerprint of the objects that were moved.

Counted on 1,974 segments and 8 routers, of which 1,627 and 4 were cold: an absent hunt made 6.0 cold reads, one of 20 lines 52, of 1,000 lines 1,470, and an absent substring 3,290. Every answer was right.

**Both targets are missed, by 3% and 6%.** These would close the gap, and were not built:

| | A month | Why not |
|---|--:|---|
| Block tables in Standard-IA | 7,920; 65,900 | It wins only where lines are scattered, as planted ones are. Real addresses with thousands of lines had 62 in a block, and then it loses up to $540 |
| Moving after one day | 8,100 | The setting allows it. The bill gives every day the same hunts, and real ones favour the last few |
| No prints | 7,020 | [It breaks a promise](prints.md) |

### What the services' documents showed

- **A change of class moved everything at once.** The least time of 30 or 90 days is charged whether an object stays or not. So a move to a colder class waits for it, and one to a warmer class, whose point is cheaper reads, does not. Neither takes what expires within 21 days.
- **A copy can fail inside a 200.** That was blamed on a gateway, and a `SlowDown` in it never reached the pacer. Moves now take their turn among the bucket's writes.
- **In Azure a new blob takes the account's default tier**, which we took to be Hot. The trial now looks, and refuses another. Asking for Hot with every upload would also hold where cold storage is never turned on, but premium accounts have no tiers, and we could not try one.
