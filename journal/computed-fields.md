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

One core counted CloudTrail by `eventName` at 800 MB/s, and by its `lower` at 590. It summed the bytes of flows at 400 MB/s, took their `p95` at 290, and summed a formula at 150.
Those are one run each, in thread time, at a load of 60 on 32 cores. All figures of this section are of 74140635, and were not measured again.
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

## The port from 74140635

A week's trial of that build found three faults, each a silent null.

| Fault | Now |
|---|---|
| `base64decode` left the zeros of PowerShell's UTF-16 in | More zeros in odd places than in even ones mean UTF-16. Padding can tip any such rule, so a second argument names the encoding |
| `mvcount([])` was 1 | An empty array is null in a formula |
| `@time > 1700000000` was null on every line | The parser knows which formulas give times, and refuses one where a number is needed |

Main had changed three things beneath it. None showed as a conflict.

- A search now also judges a negation with nothing decoded, by wrapping it in an alternative. That would have buried the steps, and left lines without their new fields.
  So such a filter holds its steps twice: whole inside the alternative, and as additions alone at its end. A line that passes is evaluated twice.
- An answer over blocks of an earlier reading names a gap if the fields that it reads may differ. It now counts those that the steps read, and the time for `first` and `last`.
- A table warns where a shipper and its line share a name, or a number has two meanings. It now does so for the fields that the steps read too.

Nodes of format 5 can read none of the new variants, so searches and new rules that use one are refused until the format has risen.
