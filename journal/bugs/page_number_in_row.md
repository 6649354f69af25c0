# Include on a row's number found nothing

**Showed.** With `"amount":19.90` in the logs, Include on its row of `count by amount` searched for `19.9`.

**Cause.** The node respelled numbers in rows. The page keeps a number as the node writes it.

**Fix.** In the node: see `rows_respell_numbers`. The page also offered no pivot on a field named `count` or `time`, and now asks the node
which columns are fields.

**Test.** `pivots.test.js`, "Include finds a row's number as it was logged" and "a column can be pivoted on if it holds a field, whatever
its name".
