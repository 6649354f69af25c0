# New features that forgot an older case

Checks of triage and lists found three wrong answers. Each feature was right for the lines that its own tests had, and had forgotten a case that the rest of Spoor has long had.

| Feature | Forgot | Effect | Rule now |
|---|---|---|---|
| A rule's noise | Historical alerts | A backfill made a quiet rule look noisy | Only alerts that were delivered as live count, each once |
| An exception made from an alert | Arrays, of which Sigma lets any element match | An exception for one user excused `["that user", "root"]` | The exception uses `only`, which rules out a value that differs |
| `lookup` in a rule | A column that the list lacks | It was null on every line, so the rule was silent | The rule is refused, and so is an update of the list that would take the column away |

An exception now errs towards alerting: where a log source maps its field to several that differ, it excuses nothing.
