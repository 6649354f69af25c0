# The deterministic simulation

## The problem

The dangerous faults in commits, merges, pins and collection need a crash or a lost reply at one exact step.
Real processes reach few such steps a minute, and never the same one twice.

## Options

| | For | Against |
|---|---|---|
| turmoil (not tried) | a runtime for each host, so a pause stops its timers too | simulates sockets, while our seams are the store and the transport |
| madsim (not tried) | controls everything | needs substitutes for Tokio and other crates |
| **One paused Tokio thread, with a gate on every request and reply** | the product's code and build are unchanged | a paused node's timers still fire |

Paused time alone is not deterministic. Tokio picks the order of `select!` and of `watch` wake-ups at
random, and seeding it needs an unstable flag for the whole build. The simulation program instead defines
`getrandom` itself, which fixes hash maps too, and runs each seed in its own process. `spawn_blocking` work
runs only while the main thread is parked and waiting for it. Of 300 seeds run twice, all gave the same
digest of events and their times.

## The real indexer and search

At first a stand-in drove the reader, segment builder and probe, so discovery, leases, the indexing job, slices and
cursors were not covered. Search needed only tasks for its worker processes. The indexer's threads block on downloads
and uploads, which only the runtime can finish.

| Way to run them | Against |
|---|---|
| `spawn_blocking` (not tried) | Paused time stands still while such work runs, so a thread that waits for the store waits for ever |
| Fetch all first, then index on the runtime (not tried) | A second path through the job, which is not the product's |
| **Threads in lockstep: each runs only while a task of its own is polled, and hands back at every wait** | The indexer takes its threads and its waits from a `Scheduler` |

Leases make the races that test the ledger rare. So one publish in five is reported as unknown and lands up to 3 s later,
against the file's next lease. The stand-in's reading of the index stays as an *audit*: only it can tie a line to the commit
that published it, and two of the planted faults act on it.

200 seeds, run twice, gave the same digests. Three failed, wrongly: a source removed between two pages of an answer is
rightly missing from the second. With the judge mended, 500 seeds passed. The four planted faults of the command line failed
14, 23, 28 and 30 seeds of 30, and a coordinator that does not confirm its snapshot failed 3. A seed takes about 0.9 s of processor
time on a busy machine.

Not covered: directory sources, queues, trial processes, the helpers that share a file of
over 4 MB, and the death of a worker alone, which the tests of `search` have.

## Results with the stand-ins

5,000 seeds passed: 168 simulated hours, 95,838 faults, 47,608 crashes, 33,140 takeovers, 346,975 publishes
and 821,829 checked searches. 1,076 publishes met the upload fence. 520 searches lost their snapshot, each
during an outage longer than the pin lease. A seed takes about a third of a second of processor time.

It found no fault in the product; the catalog's own tests had found theirs before. A pass means little
unless broken code fails, so `experiments/planted-faults` disables one safeguard at a time.

| Safeguard disabled | Failing seeds of 100, first version | Of 200, now |
|---|---|---|
| Ledger check | 81 | 163 |
| Upload fence | 19 | 38 |
| A resent request gets its first answer | 57 | 98 |
| A refusal is remembered | **0** | 37 |
| A merge inherits hidden files | 79 | 142 |
| Hiding follows merges | 100 | 200 |
| A confirmation joins only an unsent read | **0** | 35 |
| A lost reply is resolved by the head's nonce | 61 | 104 |
| The sweep spares work in progress | 1 | 7 |
| A new leader waits out unknown pins | 11 | 20 |
| The collector respects pins | 64 | 140 |
| Retired objects are not orphans | 92 | 187 |
| Rows read before a flush are read again | **0** | **0** |
| An old leader spares a newer one's objects | **0** | **0** |

The first version's 1,500 clean seeds hid four blind spots. Its refusals were all permanent, so a late copy
could never succeed; nodes now contend for a lock. Its searches were too far apart to overlap; nodes now
also confirm in bursts. The last two races are still too narrow for it, and have unit tests instead.

Four faults can be planted from the command line, and the tests require each to be caught. Failing seeds of
50: an unconfirmed snapshot 22, no pin 29, a store that ignores conditions 50, alerting again on a grown file 50.
The test first asked for one failing seed of six. A change of timing dealt six that all missed the unconfirmed snapshot, although 38 of
100 showed it, so it now asks for five of thirty.

## At b432506b

Seeds 12000000 to 12004999 and 12100000 to 12100999 ran once each. Six failed, all because a search lost a snapshot that it had pinned: 12002816, 12002942, 12004373, 12004532, 12100869 and 12100920. The search fails, and gives no wrong answer.

The cause is not proved, and no fix was tried. `examine` in `search/src/coordinator/session.rs` reports a collected snapshot for any segment that is missing or damaged and no longer live, even if it was never collected.
Two earlier seeds failed about 20 s after the store had falsely denied objects or dropped writes. So the pins may be sound.
