# Following the advice to exclude doubled lines

**Showed.** After `--exclude web/*` on the outer source and `source add` of `web`, each old line was found twice.

**Cause.** An excluded file keeps its entry, and nothing took it away when another source indexed the file.

**Fix.** The commit that indexes a file forgets it in the other source of the pair, so it is visible once throughout.

**Test.** `a_file_moves_to_the_source_that_it_was_excluded_for` in `indexer/tests/indexing/sources.rs`.

**Note.** Refusing the second source would have made the advice useless. Leaving the file where it was would have hidden it
from a search of the new source, and lost what is appended. For its old matches, see
[moved_file_alerts_twice](moved_file_alerts_twice.md).
