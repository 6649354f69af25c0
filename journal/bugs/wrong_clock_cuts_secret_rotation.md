# A wrong clock cut short the day for which both secrets sign

**Found by** the tester of the core (a model).

**Showed.** After a secret was replaced through a node that was two days slow, only the new one signed.

**Cause.** One node's clock dated the end, and another's was compared with it.

**Fix.** Both use the store's clock, as its last reply gave it. That costs no request.

**Test.** `a_webhook_is_signed_with_both_secrets_for_a_day_by_the_stores_clock`.
