# A listing of alerts on very long lines that compress well breaks off

**Found by** a tester (a model).

**How it showed.** Listing alerts on lines of 13 to 25 MB broke off for lack of memory on an idle node, in 2 of 6 tries.

**Cause.** A listing read 64 small sections ahead, and `is_small` went by the compressed size.

**Fix.** A listing waits for room in a window of fetched bytes, and then in one of unpacked bytes.

**Test.** `a_listing_holds_few_of_the_long_lines_that_are_small_in_the_store`.
