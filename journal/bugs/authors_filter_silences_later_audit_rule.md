# An author's filter silenced a later rule on the audit log

**Found by** a tester (a model).

**Showed.** A filter with `rules: any` that was saved first excused its author from every such rule.

**Cause.** The guard judged a filter only against the rules that were saved at the time.

**Fix.** `rules: any` never reaches a rule that names one of Spoor's own logs.

**Test.** `a_filter_reaches_a_rule_on_the_audit_log_only_by_naming_it` in `rules/tests/rules/routing.rs`.

**Cost.** A saved filter with `rules: any` stops applying to such rules, and must name them.
