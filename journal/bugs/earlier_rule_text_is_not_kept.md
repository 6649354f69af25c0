# An alert's link opened its rule's present text

**Found by** the tester of the page (a model), as K65.

**How it showed.** After an edit or a removal, nothing showed what had raised an alert.

**Cause.** The rule book held one text for each rule.

**Fix.** It also holds the replaced ones, after what nodes of format 4 read, so they are committed, backed up and restored with the rules. An object for each text would have no limit, but every backup would list them all.
At first the oldest went past 16 MiB. Now every 4 MiB of them move to one object under `rule-texts/`.
A limited token gets none, since the sources that an old text reached through other rules are not known.

**Test.** `a_rule_s_earlier_text_is_kept`, `no_amount_of_edits_pushes_out_a_rule_s_earlier_text`, and `history.test.js` in a browser.

**Cost.** Up to 4 MiB on each node and in each save, and 5 bytes for each older text. A save by a node of format 4 drops them all, which no later release can prevent.
