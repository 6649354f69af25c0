# Moving a folder back to a source that had it doubles lines, and indexing again then erases some

**Found by** a tester of the fixes, a model. A folder went to another source by exclusions and came back, and a file changed while neither read it.

| Showed | Cause |
| --- | --- |
| A rotated object's generation was in both sources | The source remembered that text from before, so `handover::trace` did not look for it in the other one |
| A trimmed file's remaining lines were in both | A listing marked the source's older entry as present again. `Takers::release` took that for the new version and marked the other source's entry as gone, so it was not parted |
| `source reindex` then erased the lines that were trimmed off | Finding the file changed marked that entry as present, and a listing let go of it |
| A local file that slides on its way alerts again for the lines that it keeps | `moves::find` lends a local file's matches only if it is the same or has grown |

**Open.** The tests are in `indexer/tests/indexing/splitting.rs`, with `way_back` in their names.
