# A rule whose ID was `.` or `..` could not be removed

**How it showed.** It saved, and `rule remove` then asked for another path.

**Cause.** URLs resolve such parts before they are sent.

**Fix.** Those IDs are refused.

**Test.** `a_rule_whose_id_no_url_can_name_is_refused` in `crates/cli/tests/end_to_end/hints.rs`.
