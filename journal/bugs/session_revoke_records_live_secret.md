# `session revoke SECRET` writes a live secret to the audit log

**Found by** a tester (a model).

**How it showed.** An admin who found a leaked secret gave it to `session revoke`. That was refused, but the record had the whole secret. So had those of `group remove`, `rule remove`, `list remove` and `saved remove`.

**Cause.** Only `token revoke` and `destination remove` checked their argument before recording it.

**Fix.** Issued secrets have one form, so the one place that writes records cuts them short in every value, searches included. It keeps 16 of the 64 digits, or a searcher could hide a hash by dressing it as a secret. A node's own `SPOOR_TOKEN` has no form, and is not recognised.

**Test.** `a_secret_that_is_given_in_place_of_a_name_is_not_recorded` in `cli/tests/operation/audit.rs`.
