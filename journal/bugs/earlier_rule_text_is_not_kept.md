# An alert's link opened its rule's present text

**Found by** the tester of the page (a model), as K65.

**How it showed.** After an edit or a removal, nothing showed what had raised an alert.

**Cause.** The rule book held one text for each rule.

**Fix.** It also holds the replaced ones, after what nodes of format 4 read, so they are committed, backed up and restored with the rules. An object for each text would have no limit, but every backup would list them all.
A limited token gets none, since the sources that an old text reached through other rules are not known.

**Test.** `a_rule_s_earlier_text_is_kept`, and `history.test.js` in a browser.

**Cost.** Up to 16 MiB on each node and in each save. Beyond that the oldest go. A save by a node of format 4 drops them all.
