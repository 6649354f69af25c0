# A counting rule with a list missed its older lines

**Found by** a tester (a model).

**Showed.** `user in list(staff) | count by user | where count < 3` paged for a user with five lines.

**Cause.** Counting holds its rules without their lists, and an unbound rule silently read `list(x)` as words, as 0.4.0 did.

**Fix.** A rule from before there were lists is converted when it is loaded. An unbound rule has no expression, and no search can be planned for it. Counting binds the lists before it searches.

**Test.** `the_search_for_older_lines_has_the_lists_of_its_rule` in `alerts/tests/alerts/counting/older_lines.rs`, and `a_list_is_words_only_in_a_rule_that_was_saved_before_there_were_lists`.
