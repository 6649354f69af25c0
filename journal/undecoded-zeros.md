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
ASCII letter and join the next word. A sweep with one hit, or a count that is too low, has only the warning. So have files indexed by 0.3.0.
