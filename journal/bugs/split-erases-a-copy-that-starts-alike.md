# A split erased the copy of a log that started like another

Found by a tester of the fixes to splitting, a model. It was a regression of f92799f.

**How it showed.** Two logs had the same first line, and the shorter was deleted. After their folder became a source of its own, its saved lines were gone from complete answers. So was the saved end of a log that had been cut back and had gone on.

**Cause.** Any longer file of the new source with the same first line, whose times covered the old one's, passed for its continuation.

**Fix.** It must have been written under the old one's name, and the old one must not be a rest. Otherwise only the same text lets the old one go.

**Tests.** The two in the indexer's `split_copies.rs`.

**What that left.** A later tester showed the same loss when the next log of the same name started alike. An entry with a copy now goes only for the same text
(`a_deleted_log_keeps_its_copy_although_the_next_of_its_name_starts_alike`). That doubled logs which had grown, so [their bytes are now compared](files-that-change-as-a-source-is-split.md).
