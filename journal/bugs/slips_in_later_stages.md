# A second sort dropped the first, and `where` takes slips for text

Found by a tester of rules and aggregates, a model.

**How it showed.** On lines, `sort -user | sort host` forgot the first order, which rows keep for ties. On rows, `where count => 3`, `where count <> 3`, `where n = users` and a time compared with a number give no rows and no hint.

**Cause.** The later sort replaced the earlier one. `where` has the language of filters, in which any word is text to look for.

**Fix.** The earlier keys follow the later ones. Tested by `an_earlier_sort_of_lines_decides_the_ties_of_a_later_one` in `query/tests/query/later_stages.rs`.

**What stands.** The slips, shown by `known_issue_where_takes_slips_for_text`. No fix was built: refusing them would also refuse queries and saved rules that the manual allows, such as `where name = count`.
That `where user=*` keeps the null group is the manual's rule for null.
