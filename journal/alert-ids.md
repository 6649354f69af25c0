# Finding an alert by its ID

## The problem

In a storm a webhook got 10,027 IDs and 908 alerts in full, and no call took an ID. An ID is a hash of the rule and the line, so that a retry gives the
same one. It says nothing of where the alert was recorded.

## Options

| Option | Why not |
|---|---|
| Put the place in the ID | The place is known only at the commit, and IDs that were already sent must keep working |
| A ledger row for each alert | A storm of a million alerts would pass through the catalog's log, ahead of the files |
| A filter in each batch's summary | A lookup still walks every batch, and old batches have none |
| Sorted runs of a fixed size | A read more for every million alerts |
| **Runs that are merged, and split by the IDs' first bits when large** | A duty, with an upload and a commit every 10 s while alerts come |

Only the last was built. It is derived data, written behind the commits. A lookup reads what it does not cover from the batches, so it is
right before the index exists, as after an upgrade, and after a damaged one has been thrown away. Each bucket names its run and number, so that
wrong bytes cannot pass for "no such alert".

In simulated time with S3-like latency and 1,500 batches, a lookup took 0.13 s and a listing 1.6 s. With six million random keys no lookup
read more than eight runs. Nothing was measured on a real store.

A stand-in's ID could have held its place, but a place tells a limited token how many alerts the other sources have had. So a section's stand-ins share the first half
of their IDs, which is one more entry in the index. Those that 0.3.0 sent cannot be looked up.

Entries of expired alerts stay. Dropping them would take each batch's row at every merge.
