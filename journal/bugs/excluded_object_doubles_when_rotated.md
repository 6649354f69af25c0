# An excluded object's lines were doubled by its rotation

**Found by** a tester of the operator's tools, a model.

**How it showed.** `app.log` was indexed in a bucket and then excluded. Once its text was uploaded as `app.log.1`, each line was shown under both names, for good.

**Cause.** A rotated object took the place only of entries that were gone or displaced. No listing makes an excluded one either.

**Fix.** It also takes the place of an excluded entry whose whole text it has, if that is the live log or has times.

**Test.** `an_uploaded_log_that_is_excluded_gives_way_to_the_rotated_object_with_its_lines` in `indexer/tests/indexing/streams.rs`.

**Cost.** In a source with exclusions, a batch with a rotated object reads its log's entries.
