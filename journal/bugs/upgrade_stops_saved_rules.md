# Three fixes stopped rules that an earlier release had saved

**Showed.** After the upgrade, a native rule `user=ann` on a source that maps `user` to `actor` no longer fired, and nothing said so.
A correlation that named one rule's ID, which was also another's name, was counted as broken and did not run. A rule that alerted only by the
`generate` of a disabled correlation fell silent.

**Cause.** Each fix changed what a saved text means.

**Fix.** The saved rules end with the IDs of those that an earlier release saved; a book without that list is all such rules. They keep
the old readings until their text is changed (for a native rule, its `query`). A save that would redirect one of them is still refused.

**Test.** `a_native_rule_of_an_earlier_release_reads_the_field_map_until_it_is_changed` and
the two tests after it, in `crates/alerts/src/book/edition.rs`.

**Also.** Falling back on the mapped field would need no list, but a new rule would then differ from its search. Removing the rule whose ID
won still turns the old correlation to the rule of that name.
