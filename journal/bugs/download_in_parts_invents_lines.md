# The holes of a download were inflated to junk

**Found by** the tester of changing files (a model).

**Showed.** A gzip file that `aws s3 sync` fetched in parts left 365,000 lines that nobody wrote.

**Cause.** Holes were looked for in the text, and zeros inflate to other bytes.

**Fix.** A compressed local file that has 512 zeros in a row, and does not decode to its end, waits. Once it is waited for no longer, it is read only up to those zeros. The wait for any hole now lasts as long as the hole keeps moving.

**Test.** `the_holes_of_a_compressed_download_are_never_inflated` in `indexer/tests/histories/transfers.rs`.
