# A line once in its batch

## The problem

Each alert had a copy of its line, and the indexer looked at the size of its batch only after a whole block. Two lines of
0.9 MB that met 3,000 rules, and one of 2 MB with 16,000 entries of a watched list, each took a node of one core past 2 GB.
So did 30,000 short lines in one block that met 1,500 rules. Memory, time and storage all grew with lines times matches.

## The options

| Option | Why not, or why |
|---|---|
| Send the batch on whenever it is full | It bounds memory, and is all that can be done while nodes of 0.5.0 run. Alone it still compresses and stores 32 GB for the second case. **Kept** |
| A longer window for zstd, or a dictionary | It saves storage, but every reader still unpacks each copy |
| One frame for each long line | Lines of 5 kB that are alike compress far better together, and a section would name thousands of ranges |
| One frame for all of a batch's shared lines | A rule with one alert would unpack 8 MB |
| Pages of 256 KiB, for the lines whose copies would take over 64 KiB | **Chosen.** A batch of ordinary lines has no page, and is read with one request as before |

These were weighed by calculation. Only the two that were kept were built.

Pages come first in the object, so a line's place is known as soon as it is shared. A section names each place, and the summary has
the range of pages that each section needs. A reader therefore knows the bytes before it fetches them, and fetches both ranges at once. The writer forgets its shared
lines whenever it closes all sections, except the latest, so that range stays near 8 MB. A page is a zstd frame with a checksum like any other, so backups needed no change.
An erasure writes the pages anew, with only the lines that an alert still shows.

In memory the alerts of a line share one `LineText`, also in a listing and in delivery.

## A wrong guess

Storing the line once looked like enough. But an alert's two IDs and its trace are each a SHA-256 of the rule and then the line. For the second case that
is 96 GB of hashing, and it grows with the square of the line's length, since a longer line holds more entries. So from format 7 on, a **list's** alert on a line of
over 64 KiB hashes a digest of the line in its place. Rules keep their IDs, since their number does not grow with the line. A file's history looks for both forms.

With that gone, the second case was still slow, and a profile showed [the matcher scanning the line for each address](bugs/line_of_many_addresses_is_scanned_for_each.md).

## The result

On a node of one core, in a build with debug assertions, on a busy machine:

| Input | Before | Peak memory now |
|---|---|--:|
| Two lines of 0.9 MB, 3,000 rules | Killed at 2 GB | 156 MB |
| One line of 2 MB, 16,000 entries | Killed at 2 GB | 197 MB |
| 30,000 short lines, 1,500 rules | Killed at 2 GB | 667 MB, with all 45 million alerts recorded |

## What it costs

- A section with shared lines takes two requests, and a damaged page makes stand-ins of every section that needs it.
- A list's alert on a line of over 64 KiB has another ID under format 7 than under format 6. That shows only if a backup from before the upgrade is restored and the line is indexed again.
- Indexing such a line again still takes a quick hash of it for each entry.

## Listings

A listing read 64 small sections ahead, and judged "small" by the compressed size. It now has two windows: 8 MB of fetched sections, and 16 MB of
opened ones, by the size that their frames declare. A larger section has its window alone.
