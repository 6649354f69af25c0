# A rebuild skipped the rules on a mapped log's new lines

**Found by** the tester of the core (a model).

**Showed.** They were searchable, and never alerted. `source reindex` made them historical.

**Cause.** The same size and date were taken for the same text.

**Fix.** A local file that is indexed again, and proves to have another digest, is compared and judged as a new version. The first fix gave it up as changed, which would have gone round for ever if no listing noticed the change.

**Test.** `lines_that_a_mapped_log_has_gained_unseen_page_when_it_is_indexed_again` in `indexer/tests/indexing/rereading.rs`.
