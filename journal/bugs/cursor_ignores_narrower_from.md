# A later page ignored a narrower `from`

**Found by** the tester of fixes (a model).

**How it showed.** It gave lines from before the `from` that it was sent with.

**Cause.** A regression of the fix for `--since`: the cursor's start always won. A node cannot tell a start that slid with the clock from one that was chosen.

**Fix.** The client says which, by `?relative_from=true`, which `--since` sends. Otherwise the later of the two starts holds. In the body, nodes of format 4 would refuse it; with `from` left out, they would search all time.

**Test.** `a_later_page_keeps_to_a_narrower_start`. `later_pages_start_where_the_first_did` demanded the wrong answer, and now uses `--since`.

**Cost.** None.
