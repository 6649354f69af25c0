# An order to index again skipped the old lines of a file that had just changed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A rule was saved, an object grew, and `source reindex` came before any listing. The old lines never met the rule, and the order counted as done.

**Cause.** The attempt found the file changed and marked its entry as kept, which takes it off the order. The next version then owed nothing.

**Fix.** A version that continues a kept entry judges its old part as history. An entry stays kept when another file takes its name, so this holds after a rotation too.

**Tests.** In `crates/indexer/tests/indexing/upgrades.rs`: `an_order_that_found_its_file_changed_is_carried_out_on_the_text_wherever_that_is`.

**Cost.** `files_kept` includes an overwritten file that an order could not reach, as it does a deleted one.
