# A later page was empty and complete after its source was removed and added again

**Found by** a tester (a model), who tried the fix that caused it.

**How it showed.** The rest of the lines were in a new search, and in no page.

**Cause.** [A newer source got no gap](later_page_has_false_gap_of_new_source.md), although it had taken the place of one of the first page's.

**Fix.** The cursor counts its sources too. If one has gone, newer ones keep their gaps.

**Test.** `a_later_page_is_partial_if_its_source_was_removed_and_added_again`.
