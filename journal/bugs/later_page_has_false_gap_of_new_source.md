# Later pages had a false gap for a source that was added after the first

**Found by** a tester (a model).

**How it showed.** They were partial for that source's backfill, which had ended.

**Cause.** A cursor's snapshot has today's sources, and a backfill counts as open if it ended after the cursor's commit.

**Fix.** The cursor carries the newest source of its first page. A newer one has no lines in any page, and so gets no such gap, unless it was split off another.

**Test.** `a_later_page_has_no_gap_for_a_source_that_came_after_the_first`.
