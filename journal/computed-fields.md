# Fields at query time

A week's trial as a security team could not count SSH failures by user, give two logs' addresses one name, or ask for a percentile.
The same stages had to work in rules, whose matches are also found again by backtests and by searches for older lines.

## Where the stages live

| Option | Verdict |
|---|---|
| In the pipeline, beside the aggregate | Not built. Rules, backtests and a counting rule's shape know only the filter, and every short cut that asks "is the filter `*`?" would need a second question. Each forgotten one is a wrong count |
| Each new field replaced by its formula wherever it is used | Not built. A regular expression would run once for each use of each group, and forty `a = concat(a, a)` make a tree of 2^40 |
| New fields laid into `Record` | Not built. It adds a branch to `get`, the hottest call of indexing, and a record has no kind for times, so `max(t)` would sort text |
| **One last term of the filter, `Test::Steps`, with values in numbered slots beside the record** | Chosen. The job, the backtest and the shape's hash carry it unchanged, and the short cuts switch themselves off. `Scan` takes the term apart from the rest, so a line is evaluated once for filter and aggregate |

Each condition of a `where` that reads no new field joins the filter, where the index sees it. Text sought in a parsed field is a part of
the line, so it prunes as `*text*` does. That is not safe for `@raw` or for an object's JSON, whose escapes the index holds only decoded.

## Choices of meaning

- Decimal arithmetic, as sums have. An exact quotient was the first plan, but `bytes / 1048576` then has 20 digits, which JSON shows as a string. So a quotient that is not whole is a double, as a mean is.
- `a-b` is refused. W3C logs have `sc-bytes`, and either guess gives null in silence. A bare `2026-03-01` is a time, and not 2022.
- A byte that is not UTF-8 stands as a private character inside a formula. Lossy text would merge two Latin-1 names, and a regular expression on bytes ends `\S+` at the first such letter.
- A bound on growth at parse time would refuse three `replace`s in a row, so the bound is counted for each line. A search is refused at it. A rule matches, or padding would hide a line.
- A rule with a `logsource` cannot compute. There one name stands for several guarded fields, and a formula needs one value.
- Percentiles interpolate, because counting rules already did.

## Numbers

Instructions by cachegrind for `examples/scan` on 18 MB of generated CloudTrail and flows, release builds of the commits before and after.
Reading the files takes 330.3 million of each.

| Query without the new stages | Before, millions | After |
|---|---|---|
| `* \| count` | 336.3 | 336.8 |
| `* \| count by eventName` | 479.2 | 480.1 |
| `* \| stats sum(bytes), max(bytes), distinct(srcaddr) by action` | 512.3 | 514.5 |
| `NOT action=ACCEPT` | 505.7 | 505.9 |
| an address | 407.1 | 407.5 |
| `* \| sort -bytes \| limit 5` | 883.3 | 880.6 |

[The manual](../docs/computed-fields.md#speed) has the rates with them: one run each, in thread time, at a load of 60 on 32 cores. Ten times the input gave the same rates.
A stage costs about 0.6 µs a line. The profile is flat: finding fields, checking UTF-8, and moving 48-byte values. The two operations themselves would
take a tenth of that. One known waste is left: an aggregate with `eval` and no condition still decodes each line.

## Encoded text

At first a formula read only the written value, so `eval c = lower(cmd) | where c = "whoami /all"` missed `whoami%20/all`, which `cmd="whoami /all"` finds.
New fields now follow the rule of the line's own: a term tries every reading, and a table shows the written value.

| Option (only the last was built) | Outcome |
|---|---|
| Give `eval` the decoded value | It would miss the written text and the layers between, and disagree with `count by` |
| Give it all readings as one list | `count by` would count a line several times, and `mvcount` would be wrong |
| Run all stages again for each reading, until one passes | A line could pass both `c = x` and `NOT c = x` |
| Keep each new field's other readings beside it, for conditions alone | Chosen. It works only on lines that have readings, and only before a `where` |

## What the checks found

The plain model (1,000 seeds) and DuckDB (300 random pipelines through a node) agreed with the evaluator from their first run. The faults were at its edges:

- The end of a subsearch was found by a scan of its own, which took the `/` of a division for a regular expression. The parser now finds it.
- `where len(user) > 5` had always been read as a field called `len(user)`, like `cs(Referer)`, and found nothing. It is refused.
- A click on a computed value in the page put its condition before the stage that makes the field.
- The hint for `-(a OR b)` took `-` for a function, since operators share their table.
