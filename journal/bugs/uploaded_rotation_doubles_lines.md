# Rotated logs that were synchronised to a bucket were counted many times

**Showed.** After each rotation, every key such as `app.log.1` is overwritten with the text of the one before. Each old version stayed as a
deleted file beside the object that now had its lines, so counts grew with each rotation, and searches stayed partial.

**Cause.** Keeping a version that is overwritten with other times was new, and text was followed between names only in directories.

**Fix.** After a commit of such objects, a gone version is forgotten if another generation of its log has the same text, or, for the live key
alone, the same first line with its time and more after it. Doing it afterwards needs no download, and holds in any order of uploads.

**Test.** `logs_that_are_rotated_and_then_uploaded_over_their_keys_are_counted_once_in_any_order` in `indexer/tests/indexing/streams.rs`.

**Note.** The lines still alert again under each new key, as they always have in a bucket. They are counted twice between the two commits,
and until the log's next upload if the node dies there. That wait also applies if a generation in a folder below is
indexed before its log is overwritten.
