# An author saved a rule on the audit log, and silenced an administrator's

**Found by** a tester of access, a model.

**Showed.** A save of two files, of which the second was refused, kept a first that alone gave 403.

**Cause.** The guard judged the rules with all drafts laid over them, before the save, which keeps only some. It also
loaded each file with an allowance of its own, so 60 files took over 3 GB.

**Fix.** The guard runs inside `RuleBook::change`, on the rules before and after the very change that is committed.

**Test.** `only_an_administrator_changes_what_rules_make_of_the_audit_log`, `an_authors_files_share_one_allowance`.

**Cost.** None. Such a refusal is now in the audit log.
