# Erasing a line from its alerts

After the manual's steps, no search found an erased line, and every reader still got it from `/alerts`, by default for ever.

## Which lines

A file's entry names its batches, but those also hold the lines that later versions kept, and other files' lines.

| Option | Why not |
|---|---|
| Go by the record's number | A line's number changes with each edit, and its alert has the first one |
| After any purge, erase each alert whose line the index lacks | It would erase the evidence of expired lines and of every accepted gap, and cost a search for each alert of a year |
| Erase at the dismissal | A dismissal by name is also how a gap is accepted, and the alert may be the only evidence of a wiped log |
| Note the entry at its dismissal, and search for its matches once it has been indexed again | Chosen |

A counting rule's alert copies its line into a later batch, which no file names. So if an erased line was counted, the source's later alerts are read too.

At first a match was a suspect if its file shared any former name with the dismissed one. All generations of a log do, and a search finds no line of a
deleted object, so dismissing one of twenty erased the alerts of all. Now the name must be one under which the entry has alerted.

Then any gap but a failure of the whole search protected no line, since a source may have one for good. That took the last evidence of a kept line
whose later file could not be read. "No search finds it" was taken for "it has gone", and four kinds of input told the two apart.

| The kept line | Now |
|---|---|
| Lies in a block that cannot be read | The search is halved until one line is left. The index offers the block only for its own words, so other lines are erased |
| Lies in a file whose lines are lost | It waits if that file lists the line's batch, as each does that took lines from the same text. A file that merely failed holds up nothing |
| Has moved to a source within its own | That source is searched too |
| Has expired | It keeps its text |

Reading the dismissed text's own lines would be exact where the index has a copy. But the commonest erasure in a bucket dismisses a gap, which has no text, so this rule
would be needed beside it.

## Only what the text holds

That was still wrong. An encoding, a format or a release changes the text of a line that stays, so the search missed it too, and its alert was wiped.

The dismissal now reads the copy after all, and notes the hashes of the matches that it holds. A record is compared with a match as indexing again does it, so a text that was
joined, split, decoded or half written counts. For a gap, the ledger already had the numbers of the alerted lines that later versions took, and those are spared.

| Option | Why not |
|---|---|
| Note the hash of each dismissed record | A log of a billion lines with ten alerts would store 8 GB. The matches are the smaller set |
| Read the copy under each reading that has alerted | Earlier settings are not all kept |
| Drop the search, now that there is evidence | Two equal lines, of which one stays, would both lose their text. So would two that differ only beyond ASCII |
| Keep the hashes in the register | It takes 1 MiB, every node holds it, and a dismissal that only accepts a gap is never carried out. They are in a blob |

## How a batch changes

Overwriting the object in place would keep every name. But a backup copies each batch once, so it would have kept the text for good.
The batch gets a new object, and a row of the ledger leads from the old name to it. Files go on naming the old one, which now has only the traces of
the erased lines, so that those do not alert again. Backups read the same rows to copy the new object and to delete the old.

At first every backup scanned those rows twice. That took an incremental backup of 300,000 files to 84 reads, past its test's limit of 79.
A register now says when the last rewrite was, so an index without one pays nothing.

## Appendices for format 4

The same command gives each batch of format 4 the appendix with its IDs, so that a stand-in has its alert's ID. The duty first looked once a second.
A node that was stopped within that second of its upgrade had done nothing, so it now starts with the first commit.

## Exceptions

An exception that is made from an alert holds values of its line, and every reader could list them after the erasure.

| Option | Why not |
|---|---|
| Keep it, with hashes for its values | A short value can be guessed from its hash, and every matcher would need a new test |
| Remove it, like any rule | The book keeps each earlier text for good, and the audit log had the text too |
| Remove it, and drop its earlier texts | A debt of counting names the versions of its filters, and would be damaged |
| Remove it, and put a filter that excepts nothing in the place of each text | Chosen. The rule alerts on such lines again, which is the side that misses nothing |

Volumes of earlier texts never change, so those of exceptions stay in the book, at about 400 bytes each. The audit record names the alert and the fields.
A debt that has its own copy of the rules keeps the values until it is paid.
