# An author silenced a rule on the audit log through its list

**Found by** a tester (a model).

**Showed.** An author who could not change the rule added herself to its list, and it no longer alerted on her.

**Cause.** The guard compared only rules' versions.

**Fix.** A change to a list is judged by the same test as a change to each rule that names it.

**Test.** `an_author_changes_neither_the_lists_nor_the_origin_of_a_rule_on_the_audit_log` in `cli/tests/operation/audit.rs`.
