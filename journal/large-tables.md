# Large tables in `lookup`

## The problem

A lookup's table travelled in the job, so it could have 100,000 keys. A geolocation has millions. The evaluator cannot wait for the store, and a list's parts are in no order of keys.

## The design

A list that is too large for a query is stored once more, sorted by key, in chunks of 512 KiB. The job carries only their directory.

- **One value needs one chunk.** Each chunk repeats the networks that hold its first key, so the narrowest network is never in another. A chunk that has been read is the same structure as a small table, searched by the same code.
- **A block is rehearsed.** Its lines go through the steps once to learn which chunks they lack, and again until they lack none, since one lookup may feed another. Outside a rehearsal a missing chunk panics, so it cannot pass for "no row".
  A worker that has rehearsed as many bytes as the table has reads the rest, and stops rehearsing.
- **The blobs never change**, and the query pins their snapshot. So a search keeps the table that it began with.
- **Only the output columns are kept**, and the directory knows their size. So a search past 256 MiB is refused before it reads anything, and a node counts each worker's share.

## Designs that lost, on paper

| Design | Why not |
|---|---|
| A compact table in the job | 50 MB go to a worker with every slice, even for a hunt of one line |
| Find the distinct values first, and send only their rows | It reads the logs twice, reads all of them for `limit 10`, and still has a limit on the values |
| An index of keys in each part | An append stays cheap, but an unsorted file has some 25 parts to ask for each value |
| A cache of chunks that evicts | One block of flow logs touches nearly every chunk, so it would read the table again for each block |
| Hunts do it in the node's own threads | Those keep 64 jobs, each perhaps with a table, and nothing counts that memory |

The price of one sorted copy is that every change writes it anew. A watched list therefore gets none. Rules cannot wait for the store while they judge a line, so they keep the limit of 100,000.

## Measured

[`lookup.py`](../experiments/watched-lists/README.md) has 3 million nested networks of five columns in no order, and 2 million lines whose addresses nearly all differ. The chunks take 66 MB.
It was one run of a release build, with `--cores 4`, at a load of 90 to 120 on 32 cores, so the times say less than the CPU. Every answer equalled DuckDB's.

| | Time | CPU | Memory |
|---|--:|--:|--:|
| Adding the table | 84 s | 129 s | 374 MB at the peak |
| Replacing it, while 17 searches each saw wholly the old or the new | 54 s | 122 s | 550 MB |
| Appending one row | 14 s | 13 s | 530 MB |
| A hunt of 40 lines, looked up on the lines | 0.3 s | 0.3 s | 17 MB in a worker |
| The same after `count by` | 0.6 s | 0.2 s | |
| All lines, with no lookup | 1.9 s | 0.9 s | |
| All lines, counted by country | 14 s | 28 s | 98 MB in a worker |
| All lines as rows, with three columns | 49 s | 80 s | 147 MB in a worker |

A scan is far from its limit. Every worker reads and unpacks the whole table for itself, 7 times in the count and 28 times in the last row. One copy that a node's workers share would end that.

At first an address took one binary search for each length of network, three quarters of a busy worker's time. Now the network that sorts just before the address says which lengths are still possible.
The whole count then took 28 s of CPU in place of 32, with one more reading of the table and at another load, so that gain was not measured by itself.

## A bug on the way

After an aggregate, `where NOT owner=*` found no row, since a row has every column and `f=*` takes null. On lines a new field that is null fails it. Now a null cell does too.
