# A rebuild forgot that spilled windows lacked matches

**Showed.** To a second reader, a model. A `count < 2` rule was disabled while its groups were in the store, and missed their second matches. After a page or the windows were lost, it raised a false alert for each.

**Cause.** The doubt was a mark on the page, in the windows. A rebuild knows only the summary in the catalog.

**Fix.** A page knows the times of its waiting matches, and a doubt adds them to the summary.

**Test.** `a_rebuild_knows_what_a_disabled_rule_missed_in_the_store`, in `alerts/tests/alerts/counting/spill.rs`.
