# A file could be in two sources

**Showed.** A later file that the outer source's exclusion missed was found twice and alerted twice.

**Cause.** The pair was checked once, against the first page of files.

**Fix.** Listings and jobs decide by key: the deeper source has a file that neither excludes, or in one folder the older.
Pairs from older releases whose outer source excludes nothing stay as they were.

**Test.** `a_file_that_neither_of_two_sources_excludes_is_in_one` in `indexer/tests/indexing/sources.rs`.

**Note.** The search for links at `source add` also gave up after 2 s. It now runs to its end; that has no test, since it
takes a tree of millions of names.
