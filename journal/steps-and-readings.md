# Steps and readings

## The problem

`eval`, `parse` and `lookup` on lines are the *steps* of a filter. A line has several readings, and a filter with a negation is judged twice: with all readings, and as written.
In 0.5.0 the second way was made by copying the steps into the filter's tree, and each new field had readings of its own. Testers found four bugs in that.
The copies ran without the line's origin and without a large table's chunks. Fields that came from one field were read in different ways at once, and twelve flags cost 2^12 evaluations.

## What a line's readings mean for steps

These were compared by working through cases, and only the last was built.

| Option | Outcome |
|---|---|
| One depth of decoding for all fields | Linear, but two fields that are encoded differently evade a rule |
| The whole filter once for each combination of readings, negations included | The simplest to state, and the first guess. But `C:\Windows\System32\net.exe` has a reading in which `\n` is a line feed. `where image != "c:\\windows\\system32\\net.exe"` would hold in that one, so an exception could no longer be written, and saved rules would begin to page |
| Each test tries each reading by itself, as on a line's own fields | `where n > 10 AND n < 20` can hold although no reading has such an `n` |
| One *pass* for each combination. Tests hold together in one pass, and a negation holds if no pass meets it | Chosen. Negations mean what they did, and no line is found by two readings at once |

Passes multiply when a step first reads a field that has readings, and only if a later condition depends on that step. After each step, passes that are equal in all that is still needed become one.
Thirty flags on thirty escaped fields so need two passes at a time. Flags that really differ under each reading still double the passes, and the budget for a line bounds that.

## Where the two ways are run

`Computation::finds` runs both, for searches and for rules. The filter's own condition is its first step, `LineStep::EitherWay`, so that the condition and the steps are judged in the same way at once.
The condition also stays in the tree, for the index and the prefilters.

A struct of a condition and its steps in place of the leaf would be plainer. But a backtest's filter is the alternative of several rules, each with steps of its own, so steps must be able to stand inside a tree.
Hence the matcher's context has the line's origin, and chunks are read for lookups wherever they stand.

Workers of 0.5.0 do not know the new step. Until format 7 is in force the coordinator sends the copies, by `Expr::in_sixth_format`. A new worker answers those rightly too, and the seeded test runs both shapes.
