# An author replaced rules that only seemed lost

**Found by** a tester (a model).

**Showed.** While a gateway denied the saved rules, her `--replace-lost` dropped a rule on the audit log.

**Cause.** The guard saw no earlier rules, and so nothing to protect.

**Fix.** `--replace-lost` needs an admin.

**Test.** `only_an_administrator_changes_what_rules_make_of_the_audit_log` in `cli/tests/operation/audit.rs`.
