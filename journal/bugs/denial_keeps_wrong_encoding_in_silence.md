# If an object is denied while it is indexed again with a new encoding, it keeps its garbled text, and nothing says so

**Found by** a tester (a model).

**How it showed.** A source was added with the wrong `--encoding`. The operator corrects it and indexes again, while its object is denied for a moment. The index's garbled copy is then taken for the new reading: the file is not counted as kept, nor fetched once it can be, and hunts for its text are complete and empty with no warning (P22, P30, P3). In the control the object is never denied.

**Cause.** A denial counted as a file that had gone, so the file was indexed again from the index's copy. That has the text as the old encoding made it, and was marked as read with the new one.

**Fix.** If a file is denied or archived, and its copy was decoded by another encoding, the copy is not used. The file is counted as kept, and is fetched once it can be.

**What stands.** The copy of a file that really has gone keeps the text that a wrong encoding made.

**Test.** `an_object_that_is_denied_when_its_encoding_is_corrected_is_kept_until_it_can_be_fetched`.
