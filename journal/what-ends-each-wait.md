# What ends each wait

Each queue, retry loop, backoff and lease of `store`, `net`, `catalog`, `indexer` and `upkeep` was read with two questions. Does trouble outlast its cause by more than 30 s?
Can one source hold up another? The figures are the code's constants, and were not measured. The catalog's loops were checked by their constants and by `failures.rs` and `duties.rs` alone.

## The store and the network

| Wait | What bounds it | After its cause |
|---|---|---|
| A request | 30 s without 32 KiB of progress | At most those 30 s |
| Its retries | Eight tries in about 2 s. **Changed:** three if each hangs, where eight took four minutes | Nothing |
| Throttled retries | 20 s in which the bucket answers nothing. **Changed:** or 20 s in which it refuses only this read | The rate is forgotten after 5 s without a request, and otherwise rises with each answer |
| Credentials | One fetch a second at most, shared by all. **Changed:** a denial renews a session of 20 s or more | 20 s, where it was up to 30 minutes |
| A connection to a peer | 3 s to open, and 10 s without a ping's answer | The next call dials afresh |
| A call | Nothing. Each caller has its own limit, or follows the duty's owner | Nothing |

## The catalog

| Wait | What bounds it | After its cause |
|---|---|---|
| A commit | 10 s a try, pauses of up to 1 s, 60 s in all | 1 s |
| A read of the head, a feed, a heartbeat | 15 s, 5 s and 2 s | Under 1 s |
| A pin | 30 s without its node | Nothing |
| A loop that panics | Pauses of up to 10 s | 10 s |
| A node without the store, or with a slow link | Tried every 5 s for reads and 30 s for writes; sound after 10 s | At most 30 s |
| A declined duty | Five minutes, and up to an hour for one with rare rounds | Another node does the duty meanwhile. If all have declined it, one still holds it |

## The indexer

| Wait | What bounds it | After its cause |
|---|---|---|
| A lease | 4 s without a heartbeat. One that is late goes to a second node. **Changed:** and to a third, which keeps it for 70 s | Nothing |
| A job's read | **Changed:** 2 s of silence at first and 32 s at most, where it was 60 s on a thread | At most 32 s |
| A file in trouble | Pauses of up to 8 s, and 20 s of waiting for another node. **Changed:** it [fails](faults-of-one-file.md) if its neighbours do not, and a batch that fails whole is halved | 8 s |
| Quarantine | Sources take turns on a share of the threads | One file that is read frees its source |
| Failed files | 20 tries a second for each source. **Changed:** sources go side by side, a hung try ends after 8 s, and a sample is tried every 5 s | 5 s and one round, where it was up to 12 hours |
| A look at a key | **Changed:** if its HEAD fails, or hangs while others are served, the listing answers. One such object failed all keys that were looked at with it | Nothing |
| Inherited keys | **Changed:** four looks at a time. A thousand more began each second | Nothing |
| A listing | 30 s, and another node tries after 20 s | The next poll |
| A queue's messages | **Changed:** 500 replies wait for commits, 500 are held as refused, and 500 turn over within 10 s | 10 s, or 30 s for one that was let go |
| The search for moved files | Pauses that double up to 12 hours. **Changed:** a failed search no longer doubles them | 10 s |
| Indexing again, and changes of settings | 5 s after a failure. **Changed:** a node on which they keep failing declines them | 5 s |

## Upkeep

| Wait | What bounds it | After its cause |
|---|---|---|
| A task | 8 s without a heartbeat, and six tries. **Changed:** two if the same object fails both | 1 s |
| A failed merge | Its inputs rest for 10 s. **Changed:** without a slot | 10 s |
| An input that cannot be read | **Changed:** it is left out of plans, and tried every 10 s | 20 s |
| Retention and collection | A round every 5 s, and every eighth of the grace period | One round |

## What is left

- A source in an outage can fill the room for files that are indexed again or rebuilt, and is passed over only after ten minutes. A shorter limit would also hit a sound source behind a busy backfill, and each new round reads the ledger again.
- A damaged segment whose files stay unreadable is tried after pauses that double up to an hour, since each round reads the ledger. `status --wait` starts one at once.
- A segment whose reads hang holds its merge's slot for up to seven minutes, once, before it is left out.
- A few mended files among very many that stay failed are found only by the next full round, unless the sample has one.
- Thirty reads of one object that is always throttled lower the bucket's rate for some seconds, until another read has been answered.
- The collector ends its round at the first object that it may not delete. That costs only space.
