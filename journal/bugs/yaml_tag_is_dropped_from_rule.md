# A YAML tag was dropped from a rule

**Found by** the tester of clients (a model).

**Showed.** `user: !admin` was saved as a test for a missing user, and `!include FILE` as one for that name.

**Cause.** Only `str` was looked for.

**Fix.** A new text is refused if it has any tag but YAML's own seven types. A saved one runs as before.

**Test.** `an_unknown_tag_or_a_filter_of_no_rules_is_refused_unless_it_is_saved_already`.
