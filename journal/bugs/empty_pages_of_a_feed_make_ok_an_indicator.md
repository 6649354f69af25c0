# Two empty answers of a feed made `ok` an indicator

**Found by** a tester (a model).

**How it showed.** `{"status":"ok","data":[]}` was saved twice in one file, or in an array. `ok` then alerted, and `list add` had exited with 0.

**Cause.** Only a lone document could be an empty page. Among others, an object was a row whose first value is its indicator.

**Fix.** It may be either, so its first value is only a key, and the reply names it.

A blank such as `none` is no indicator there either, as it is in no other cell.

**What is left.** `[{"error":"timeout"}]` has the shape of a table with one row, and is taken for one.

**Test.** `empty_pages_give_no_indicators_however_they_were_saved`.
