# Nested correlations multiplied their matches

**How it showed.** 20 rules under three levels of 20 `temporal` correlations and one on top, over 200 lines, passed 3 GB in a backtest,
in `rule test` and as saved rules.

**Cause.** An inner threshold told its readers of every *match* at which it held, and a line that came through 20 inputs was 20 matches.
Each level so had 20 times those of the one below, and the top 32 million. Nothing weighed the windows while findings were passed on.

**Fix.** A line is passed on once. The others of the kind:

| Multiplied | Now |
|---|---|
| Findings times readers, in one pass | A pass hands on about 64 MiB and stops. The caller weighs the windows and asks for the next. No reader closes a window meanwhile |
| A backtest paid 300 bytes a line, whatever its windows took, and the page's Test nothing | Both hold lines, windows and findings in the search memory. A backtest feeds only the rules below its own, and judges off the serving threads |
| Gaps, widened by each span along each path | Ranges that touch are joined |
| Groups, when `aliases` swap fields at each level | Refused if one line could reach a rule over 1,000 times, which is what a flat rule can have. Groups are counted by series of renamings: counting paths refused deep rules with aliases at one level |
| Inputs times fields, in a rule's links | Charged to the rule's size. At most 100 fields |
| Rules times the rules below them, walked in each round | At most a million |
| A live finding searched its reader's group for a historical twin | One search for each pass |
| A batch's sections were weighed without their tallies | With them |

**Test.** `crates/rules/tests/rules/nesting.rs`, and `nested_correlations_are_backtested_tested_and_counted` in `end_to_end/rule_trials.rs`.

**Cost.** A line still takes 80 bytes for each link that it passes. A saved rule over one of the new limits shows as broken.
