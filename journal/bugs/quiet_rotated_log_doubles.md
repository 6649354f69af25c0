# A log of one line a night doubled when it was uploaded

**Found by** the reviewer of known issues (a model).

**Showed.** `app.log.1` was uploaded before `app.log` was overwritten, and paged again.

**Cause.** A copy of a file that is still there needed two times.

**Fix.** All of a dated text under the next name is a copy, unless its log was written after it. One test demanded the doubling, and now demands one line. Another needed two equal generations, and has them without times. The one-line input that had been taken out of the test of mirrored drafts is back.

**Test.** `a_log_of_one_line_a_night_is_rotated_and_uploaded_without_doubling` in `indexer/tests/histories/relatives.rs`.
