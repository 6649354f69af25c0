# The lines of a Sigma rule became indicators

**Found by** a tester (a model).

**Showed.** `level: high` alerted.

**Cause.** `pattern_type` and MISP's `type` were not read.

**Fix.** A rule is reported as not understood. [The design](../lists-read-as-what-they-are.md) has the rule.

**Test.** `stix_and_misp_give_only_their_indicators_and_attributes` in `lists/tests/stored_lists/formats.rs`.
