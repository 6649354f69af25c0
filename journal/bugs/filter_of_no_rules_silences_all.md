# An exception for no rule applied to all

**Found by** the tester of clients (a model).

**Showed.** Taking the last name out of a filter's `rules` silenced every rule for its lines.

**Cause.** `any` is kept as an empty list.

**Fix.** An empty list is refused in a new text. A saved one runs as before, since it may have been meant so.

**Test.** `an_unknown_tag_or_a_filter_of_no_rules_is_refused_unless_it_is_saved_already`.
