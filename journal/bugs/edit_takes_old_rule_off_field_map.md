# Any edit took a rule of an earlier release off the field map

**Showed.** `user=ann`, saved before the upgrade, fired on a source that maps `user` to `actor`. After a new level or title, or being disabled
and enabled, it never fired again, and nothing said so. A backtest of its own unchanged file found nothing either.

**Cause.** A rule kept its old reading only as long as its text, and a draft never had it.

**Fix.** A saved rule or a draft keeps the reading of the rule that it replaces while the `query` is the same. For a new `query` on a source with a
field map, the plan of a save lists the rule as `unmapped`: `rule add` says so, and the page asks first.

**Test.** `a_native_rule_of_an_earlier_release_keeps_the_field_map_while_its_query_stays` in `alerts/src/book/edition.rs`, and
`a_plan_names_the_old_rule_that_a_new_query_takes_off_a_field_map` in `node/src/api/drafts.rs`.

**Rejected.** Keeping the old reading through every edit: the same text would then mean two things for good.
