# Listing a rare rule's alerts, or recent ones

Both read every batch's row in the ledger. The target was the newest page of a rule among 100 million alerts in 1 s.

| Option | Fault |
|---|---|
| Bisect the ledger for `--since` | Times of recording are each leader's, so they need not rise. It could leave alerts out |
| A second ledger row for each rule and batch | Several times the rows, in the commit that every file waits for |
| Rules as keys in the index of IDs | Its buckets rely on keys that spread evenly. One busy rule would be one huge bucket |
| **Summaries of spans** | Derived data, and one more duty |

A span has 64 parts, a mask of them for each rule, and the latest time in each. A short span covers 4,096 batches and a long one 64 short ones.
The floor is five reads in a row: the head, a long span, a short one, the ledger's block and the alert.

`SPOOR_TEST_BATCHES=1000000 cargo test -p spoor-alerts --lib spans -- --nocapture` measures a page of 200 on a node with nothing cached. Batches have
100 alerts of 3 rules out of 3,000. Each cell is the wait for a simulated S3, plus the work of a debug build on one thread, at a load of 100 to 150 on 32 cores. It is one run.
The rare rule's 200 alerts are spread evenly over all time.

| Seconds | 10 million, no spans | With spans | 100 million, no spans | With spans |
|---|---|---|---|---|
| A rare rule | 1.04 + 0.24 | 0.46 + 0.08 | 8.56 + 4.11 | 0.51 + 0.23 |
| A usual rule | 0.05 + 0.02 | 0.09 + 0.02 | 0.07 + 0.02 | 0.09 + 0.07 |
| A rule with no alert | 0.76 + 0.27 | 0.10 + 0.02 | 8.53 + 3.50 | 0.20 + 0.04 |
| `--since`, oldest first | 3.36 + 0.22 | 0.26 + 0.02 | 36.18 + 2.38 | 0.36 + 0.04 |

"No spans" is today's code before they are built, which for a rule has 128 reads under way. The code before it had one, and was not measured.
A usual rule pays for one more read.

Two wrong guesses. Without a rule, spans were at first read two at a time, like the rows, and `--since` waited 1.13 s for the 52 short spans of a long one that
was not complete. And reads ahead first kept whole batches, which in a storm of 3,000 rules would have been over a gigabyte for one listing; they now keep only the sections sought.

A filter on source, level or triage alone still reads the ledger until it has its page.
