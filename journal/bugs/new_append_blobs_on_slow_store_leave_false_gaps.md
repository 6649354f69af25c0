# A new append blob that only grows gets a false gap if reads are slow

**Found by** a tester (a model).

**How it showed.** Append blobs are created and appended to every 0.3 s. With reads of 0.5 s, nearly all got a failed version although all their lines were shown. With quick reads and 60 blobs at once, 4 did. No release had this: it came with [the fix of a loss](append_blob_made_anew_leaves_no_gap.md).

**Cause.** A blob that is listed in the second of its creation, and not fetched within 0.4 s, is pending with no note of its lines. From then on, growth and a blob that is made anew look the same.

**It is narrowed, and stands.** Once one read of a page's new blobs has been answered, the listing waits for the others, which is meant for the burst. If the first takes over 0.4 s, the gap stays. To wait longer would end it, but would also lose, with no gap, a blob that is made anew while it cannot be read.

**Test.** `known_issue_a_blob_that_grows_while_it_is_pending_in_its_first_second_is_no_gap`, which is expected to fail.
