# A backtest on a fast clock judged a window that was still open

**Found by** the tester of the core (a model).

**Showed.** A node that was an hour fast reported a low count that live detection never raises.

**Cause.** The node's own clock said which windows had ended.

**Fix.** The store's clock says it.

**Test.** `a_backtest_goes_by_the_stores_clock`.
