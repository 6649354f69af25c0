# Later pages forgot a gap, and their start

**Found by** the tester of clients and answers (a model).

**Showed.** A gap that ended between pages was in none of them. With `--since`, the oldest lines were in none (`since_slides_between_pages`).

**Cause.** A cursor had the first page's segments, but the present gaps and each request's own `from`.

**Fix.** It carries both, behind what nodes of format 4 read. Gaps beyond 256 are named at once. A query's own `| limit` stays the size of a page.

**Test.** `a_later_page_names_a_gap_that_has_ended_since_the_first` and `later_pages_start_where_the_first_did` in `cli/tests/end_to_end/answers.rs`.
