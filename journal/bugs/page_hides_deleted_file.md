# The histogram, exports and links hid a deleted file

**Showed.** The histogram showed the full count with no hatching, a CSV export named neither source nor time, and Copy link ended the range
before the file, so that a partial answer became complete.

**Cause.** The histogram drew only the gaps of its own count, which the index answers without reading logs. The export dropped the summary.
The link ended at the newest line that could be read.

**Fix.** The histogram also hatches the gaps of the lines shown. That first fix missed a file older than the first page, so where a source
is known to have lost files the count reads the lines. A partial CSV has a row for each gap. A link ends after the newest gap, and stays
open if that is not known.

**Test.** `gaps.test.js`.
