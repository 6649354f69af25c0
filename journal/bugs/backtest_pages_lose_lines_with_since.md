# Pages of `rule backtest --since` lost the oldest matches

**Found by** the tester of clients (a model).

**How it showed.** Each page reckoned `--since` afresh. Matches that the range had left meanwhile were on no page, and the last page was complete.

**Cause.** The [same fix for searches](cursor_ignores_narrower_from.md) did not reach backtests, the only other request that has both a range and a cursor of lines.

**Fix.** `POST /backtests` takes `?relative_from=true` too, and `--since` sends it. The page reckons its range once, so it was right.

**Test.** `later_pages_of_a_backtest_start_where_the_first_did`.

**Cost.** None.
