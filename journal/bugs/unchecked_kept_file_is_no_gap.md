# A kept file that a search had not checked gave only a warning

**Found by** the developer of reading (a model).

**How it showed.** After an upgrade, a scan was complete without a kept file's misdated line, if the source had over 1 GiB or the file could not be fetched.

**Cause.** The bound of [the second look](../second-look.md) counted blocks of any reading, so exceeding it had been made harmless.

**Fix.** What was not checked is always a gap. The ledger tells which files are kept in an old reading, and a look that was too large is repeated for those alone.

**Test.** In `search/tests/cluster/misreadings.rs`: `a_large_search_checks_the_kept_files_alone_and_is_partial_if_it_cannot` and `a_scan_is_partial_if_it_cannot_fetch_a_kept_file`.

**Cost.** An archived or deleted file in an old reading makes scans of earlier times partial until it is restored, dismissed or expired. A look that fails reads up to 20,000 entries of the ledger.
