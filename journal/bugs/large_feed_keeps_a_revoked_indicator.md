# A large feed kept a revoked indicator

**Found by** a tester (a model).

**Showed.** It went on alerting.

**Cause.** Revocations held only within one piece of the file.

**Fix.** A first pass notes the latest version of each object. STIX and MISP are thus parsed twice. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `stix_and_misp_give_only_their_indicators_and_attributes` in `lists/tests/stored_lists/formats.rs`.
