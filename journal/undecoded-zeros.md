# Zeros over text that could not be decoded

**Problem.** A search for a word in UTF-16 that began inside a line said "0 results, complete", exit 1, with a warning that scripts do not read.

| Option | Verdict |
|---|---|
| Every answer over such a source is partial | A client can write such a record, and would stop `spoor search ... && page` from paging |
| Every answer with no hit is partial if `records_read_in_part > 0` | Of 315 files of real logs and bug cases, three count there: GBK, Windows-1252, and a TLS greeting in a text log. Each would end all-clears for any address, over all time, though all their ASCII is indexed |
| One range for each source, as for failed files | Two files a year apart would cost the year |
| By file, and by what its undecoded part can hide | Chosen |

The indexer notes the worst of three kinds: bytes that hide only what is not ASCII, values past a limit, or whole lines. A table of the
ledger lists those files, and only an answer with no hit reads it. The snapshot's count of them proves that the list is whole; if it
is not, the source's whole range is named. The table of troubled files was not used, since rechecks walk it.

**What stands.** Compressed text with no signature (raw deflate, Brotli) counts as stray bytes. In Shift JIS or GBK a character's second byte can be an
ASCII letter and join the next word.

**Answers with hits.** At first these kept only the warning, so that a client could not make every answer partial. But a sweep with one hit then cleared its other
entries, and a count that was too low was complete. Now the same gaps are named whatever was found, on every page. The price is that a script must treat exit 3 as
"may have hits" until the file is dismissed. Files of 0.3.0 are sorted by the warning that it stored, in the ledger's migration. Naming the source's whole range
instead would have needed no walk of the ledger, but would have made searches of new lines partial too. Before 0.3.0 nothing was counted.

**Files of 0.1.0 and 0.2.0.** Their entries are the same with or without such text, and only reading the file tells. The upgrade does that by itself. Until then the
choice is between a reported delay, and a gap over every old file. The gap would make each text search of a sound old index exit 3, so stored data would not open whole.
We kept the delay, which every answer reports in `files_to_reindex`.
