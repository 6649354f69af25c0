# A Windows rule could not see `host.name` or `user.name`

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** With `product: windows`, a rule on Winlogbeat's own fields never fired, an exclusion on them excluded nothing, and `group-by: [user.name]` put all users in one group.

**Cause.** The nested layouts sought every name only under the event's data.

**Fix.** A name is also sought as written, unless it has the form of Windows' own: capitalised, with no dot. Seeking those too was rejected, since names ignore case and `User|contains` would look inside the shipper's `user` object.
So a capitalised field that a shipper adds at the top still needs a field map.

**Test.** `a_windows_rule_sees_what_the_shipper_adds`, in the rules' `misses.rs`.
