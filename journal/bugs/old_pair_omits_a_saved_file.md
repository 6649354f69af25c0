# A nested pair from 0.2.0 left out a saved file, and could lose its alert

**Found by** a tester of the operator's tools, a model.

**Showed.** The inner source had indexed a file that the outer one had not listed yet. A search of both was complete without it, and removing the outer source then lost its alert.

**Cause.** Queries and rules take such a pair's shared files from the outer source, and nothing made that one come first.

**Fix.** A new file waits in the inner source until the outer one has it (`wait_for_outer` in `pipeline/admit.rs`). The inner source's discovery names it to the outer one's.

**Test.** `the_inner_source_of_an_earlier_releases_pair_saves_no_file_before_the_outer_one` in `indexer/tests/indexing/splitting.rs`.

**Cost.** The inner source is about a second later, and its lag grows while the outer one cannot index. A local log that grows can still be ahead in the inner source by one version.
