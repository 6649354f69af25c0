# One large file whose reads hang makes a search give up its whole source

**Found by** a developer (a model), by reading.

**How it showed.** A search lacked the lines of 29 sound files beside one large hung one. They were named as gaps.

**Cause.** A source was given up after four failed slices in a row, and one large file can fill any number.

**Fix.** After four failed slices only their files are given up, and the source once those are four. A slice that looks its blocks up itself does not say which files failed, so from then on workers hand back the blocks that they find.

**Test.** `a_large_log_whose_reads_hang_does_not_have_its_source_given_up`.

**Cost.** A search of a source that hangs whole may wait for up to four more waves of slices.
