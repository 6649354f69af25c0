# A retention that an earlier release had lengthened kept its old bound

**Showed.** After an upgrade, new files with lines from before that bound were still in no answer. With the retention removed,
no setting could mend it short of setting one and lengthening it.

**Cause.** Only the change of the setting began a [lengthening](retention_removed_hides_new_files.md).

**Fix.** The retention duty begins one for any bound that is over a day later than its setting allows. It goes by the later of
the node's clock and retention's own, so a clock that is behind begins none.

**Test.** `a_bound_that_an_earlier_release_left_ahead_of_its_setting_is_lengthened` in `upkeep/tests/retention.rs`.

**Later.** A tester of the operator's tools, a model, found that a file which landed during the upgrade was hidden for good. It was indexed before the duty's
first round, so the floor covered it. A batch with lines below such a bound now begins the lengthening before it commits, and is read again. The node's clock and the
store's must both call for it. Test: `a_late_file_is_not_hidden_by_a_bound_that_an_earlier_release_left_ahead_of_its_setting` in `indexer/tests/indexing/retention.rs`.
