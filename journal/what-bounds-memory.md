# What bounds memory

A node has 2 GB for each vCPU, and no line or caller may take it past that. This goes through the queues, caches, batches and routes of the crates
`alerts`, `search`, `query`, `lists` and `node`, and says what bounds each. It comes from reading the code, except where a bug is named.
"Waits" means that the work queues for room, and "refused" that the request gets 429 or a like answer.

## Alerts

| What grows | Bound | Past it |
|---|---|---|
| A batch that an indexer's thread writes | 24 MB, and the latest line | It is sent on after that match, and the thread waits. [Mended](a-line-once-in-its-batch.md) |
| A section | 4,000 matches, 8 MB of text, and 8 MB of shared lines | The next begins |
| A stripe's alerts | 16 MB | One node reads the file |
| The numbering of a commit's equal lines | 500,000 given and 2 million recorded IDs | IDs follow from places |
| Whole batches that are read for a file's history, for numbering or for expiry | 16 at once for each job | Waits |
| Delivery | For each vCPU, 48 MB fetched, 48 MB unpacked and 32 MB of turns | Waits |
| A destination's queues | One lane for each rule, 5,000 open groups, and about 40 bytes for each message that is set aside | A group is sent again early |
| A turn's search for its sections | The spans skip the batches without its rule | [Mended](bugs/waiting_rules_each_read_every_batch.md) |
| A listing | 8 MB fetched and 16 MB opened, in its caller's share of the memory for searches | Waits, and is refused if that share is gone. [Mended](bugs/listing_of_compressible_lines_breaks_off.md) |
| Fetches by ID | 16 running and 400 waiting for a caller. They share 96 MB a vCPU with listings, and unpack off the serving threads | Refused; waits. The lead on them no longer holds |
| The index of IDs | 500,000 entries a round | The next round |
| Triage | 32 MB of changes that are yet to be filed, and 32 MB for a page | Refused |
| Counting's windows | 256 MB a vCPU, between 512 MB and 2 GB | They spill to the store |
| First sightings | 16 MB for each of 8 rounds | The next round |
| Scheduled rules | 8 MB for each of 8 searches, and 32 MB that is yet to be recorded | Waits |
| A list's hunt | 128 MB of lines | The hunt is divided |

## Search and query

| What grows | Bound | Past it |
|---|---|---|
| All that a node coordinates | `--search-memory`, shared by principal | Refused, or spilled |
| Running and waiting queries | Turns for each lane, and 256 waiting for a principal | Refused |
| Lines that wait to be put in order | Half the query's share, and at most 128 MB | They go to files, of which each 16 are joined. [Mended](bugs/spilled_lines_keep_a_descriptor_each.md) |
| Events on their way to a reader | Two batches of 128 KB | Waits |
| Reads that a query has found and not started | 500,000 | Waits |
| A scatter's channel of outcomes | It has no bound of its own, but only slices that were started can fill it | |
| Remembered hunts, index pages, filters | 64 MB, 128 MB and 128 MB | Evicted |
| Large jobs that other nodes fetch | 64 MB, but a larger job counts as 8 MB, so 8 such jobs | Evicted |
| Compiled jobs | 64, of which those that no slice runs have 4 MB as they were sent | Evicted. [Mended](bugs/compiled_jobs_stay_by_count.md) |
| A query | 256 KB of text, 100 regexes, 16 subsearches, and 256 MB of tables | Refused |
| A sweep's list | 64 MB and 100,000 indicators | Refused |
| Values that `eval` makes | 64 times the line, between 1 and 256 MB | The query fails |

## Lists

| What grows | Bound | Past it |
|---|---|---|
| A file that is being added | 2 GB on disk, read in pieces. One large update and two small ones run at once | Refused; waits |
| Watched lists | 1 GB on each node, whatever its size | Refused |
| Lists that queries and rules name | 100,000 entries and 256 MB each. The cache holds a million values | Refused; evicted |

## Routes

| What grows | Bound | Past it |
|---|---|---|
| A request's body | 64 MB and a million values. Past 256 KB, three times its size counts against the caller's share | Refused |
| An answer that is made at once | Past 256 KB it counts against that share until it is sent | Refused |
| An answer in lines | Chunks of 64 KB, or one line | Waits |
| Followers of alerts | A quarter of the descriptors | Refused |
| Detached searches | 1,000, and 20 for a user. Each holds 8 MB of the caller's share | Refused |
| Saved searches | 2,000 of 4 KB | Refused |
| Audit records that wait | 64 MB | The request is refused |
| MCP | 1 MB in, and 24 KB out | Refused; cut |

## What still has no budget of its own

| What | It grows with |
|---|---|
| The summaries of a file's batches, which are committed together | The file's sections, at about 100 bytes each |
| A round's batch of counting rules or of a list's hunt, before format 7 is in force | Lines times alerts, compressed |
| A shard's fetched sections | 16 sections for each shard, by count |
| The matches of a file that is dismissed by name, and what a file's history holds of them when it is read another way | The text of that file's matched lines |
| `GET /files` | The files that wait, at about 1 KB each, before its `limit` applies |
