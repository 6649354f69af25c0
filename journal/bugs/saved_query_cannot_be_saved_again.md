# A rule that an earlier release saved could not be saved again or disabled

**Found by** the tester of fixes (a model).

**How it showed.** `/404 NOT FOUND/` ran on after the upgrade, but its unchanged file, or one with `enabled: false`, was refused.

**Cause.** A regression of the refusal of slashes that may be a path. Every save checked the query as if it were new.

**Fix.** A query that is saved under the same ID has its meaning already, so no check of ambiguity applies. That holds for saves, plans, and a node's tests and backtests, and for any ambiguity that is added later. `rule list` still hints at it. `rule test` on local files knows no saved rules, and still refuses it.

**Test.** `a_saved_query_that_is_ambiguous_today_can_be_saved_again_but_not_anew`.

**Cost.** One more read of the catalog for each save.
