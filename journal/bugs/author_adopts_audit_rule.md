# An author adopted a rule on the audit log

**Found by** a tester (a model).

**Showed.** Her sync with `--adopt` took the rule over, and the administrator's own sync was then refused.

**Cause.** An adopted rule keeps its version, which was all that the guard compared.

**Fix.** The guard is also told which rules get another origin.

**Test.** `an_author_changes_neither_the_lists_nor_the_origin_of_a_rule_on_the_audit_log` in `cli/tests/operation/audit.rs`.
