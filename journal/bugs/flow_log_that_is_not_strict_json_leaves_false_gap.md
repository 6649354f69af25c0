# A `PT1H.json` that was not strict JSON got a false gap if it grew between its listing and its fetch

**Found by** a tester (a model).

**How it showed.** A blob with a byte-order mark, a raw tab or an unescaped backslash gained records just before its fetch, and left a failed file. No release had this.

**Cause.** Growth was guessed by parsing the longer blob's start as strict JSON.

**Fix.** That guess is [gone](flow_log_replaced_before_its_fetch_leaves_no_gap.md). An MD5 or a block list says nothing of the text's form.

**Test.** `a_flow_log_that_changes_just_before_a_fetch_is_a_gap_only_if_it_has_not_grown`.
