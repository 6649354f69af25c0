# A second reading of the tests that changed with format 7

A reader who wrote none of them (a model) compared these tests and judges with those of 0.5.0 (bd9b45af), as of 05e65106. The verdicts come from reading. Only the feeds and the repeated keys were also tried on a running node. Three were loosened.

| Test or judge | What changed | Verdict |
|---|---|---|
| `lines_that_expired_by_a_mention_come_back…` in `indexer/tests/indexing/format_5.rs` | It judges the entries as they were when the gap ended, since both files are now read once more after that | **Loosened.** The reason holds, and `whole` is judged as before. But the old entry of `part` has records, starts in 2020 and ends 1 ns after `now`, so it passes unread. It must also assert that each entry's `facts.reading.version` is `Reading::VERSION`. It can fail by chance only if the test stalls from the end of the gap until both `sound` and a second reading are committed |
| `undelivered` in `promise-check/schedules.py` | Historical alerts need no delivery | **Loosened.** Only the retro-hunts of `upgrade.py` need that, and neither script checks which alerts are historical. A live alert that is wrongly historical pages nobody, and now passes. Only alerts of rules named `list/…` should be excused. Even those should be owed if their entry was listed before their line was written |
| `a_table_has_one_header…` and `a_title_or_a_label_names_its_kind…` in `lists/tests/stored_lists/formats.rs` | The columns `target` with `Amazon.com` and `VictimName` were taken out of the inputs | **Loosened.** Both original inputs now make the victim an indicator, which alerts, and `list add` exits with 0. So did 0.5.0. The cases should come back: such a column must be left out or reported, or else be a known issue with a test that is expected to fail |
| `what_is_ambiguous_is_named`, in the same file | The sentence has two indicators instead of one | It follows a documented change, and has five more cases. The price is that `allow 10.9.0.0/16;` gives an indicator with no report, as in 0.5.0 |
| The oracle's `record.rs` and `filter.rs` | A filter that excludes is also tried on variants without the repeated members, and on each part between lone CRs | As strict, since one answer is still the only right one. It takes the product's own variants, so it cannot show their limits, and these are narrower than `decoding.md` says. `NOT admin`, with no field, drops `{"user":"mallory","user":"admin"}`, and `NOT user=admin` drops a `mallory` between two `admin`s. The document should say so |
| The oracle's `files.rs` | It expects the key `value` of a page as an aside | Stricter |
| The lab's client | It drops a connection after 20 idle seconds | As strict: nothing is retried or excused. That the failed search met the node's close remains a guess, and a client that keeps connections for over 30 s can still meet it |
| `simulation/tests/landing` | The seed fixes the order of maps, of `select!` and of blocking work | Limits, seeds and load are the same. Each seed now tries one order and not a new one in each run. The slow case was sought over 60 seeds, and fixed with a test of its own |
| `simulate/routed.rs` | It takes the named plans as one list | As strict |
| `records/tests/reading/pieces.rs` | The pieces of the cut line are 16 KiB long | As strict for full pieces. A short last piece is no gap any more, which is documented with its cost and has its own test |
| `records/tests/reading/asides.rs` | One more aside is expected | Stricter |
| `cli/tests/operation/releases.rs` | 0.5.0 is added, and live and historical alerts are counted apart | Stricter for the older releases. The eight historical alerts after 0.5.0 are counted exactly, and page nobody |
| `cli/tests/operation/backup.rs` | The refusal says "cannot be rebuilt" | As strict, and true, since the file is deleted |
| `a_period_waits_for_the_lag…` in `alerts/tests/alerts/scheduling.rs` | Its rule is now "fewer than one" | As strict for the rules that must wait. Rules that more lines cannot undo no longer wait, and `a_gap_or_the_lag_holds_back_only_the_rows…` checks that their late rows come |

## What followed

The first test now asserts the reading's version, and `undelivered` excuses only the historical alerts of lists. It does not yet ask whether their entry was listed before their line was written. The victims' columns are back as a known issue, and `decoding.md` states the limits of the variants.
