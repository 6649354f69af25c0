# The first overwrite of an object that format 4 indexed pages a newer rule (open)

**Found by** the reviewer of known issues (a model).

**How it showed.** Without versions or a copy, the gap covers all the old times, and a newer rule pages for the lines that stay.

**Cause.** [Prints](../prints.md) lie in segments, and an upgrade keeps the segments of objects that read as they did.

**Fix.** None was tried. Indexing every object again at the upgrade would end it. That rewrites the whole index, and runs all newer rules over all history, which the manual says that an upgrade does not do. `spoor source reindex` does it for one source.

**Test.** `known_issue_the_first_overwrite_of_an_object_of_format_4_pages_a_newer_rule` in `indexer/tests/indexing/format_4.rs`.

**Cost.** None so far. The fix would nearly double the CPU of an upgrade.
