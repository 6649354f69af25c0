# Stalled readers of alerts filled memory

**Showed.** 450 readers of `GET /alerts` that stopped reading took a node past 4 GB.

**Cause.** Each held eight decoded sections, outside any budget.

**Fix.** Sections are charged to the caller's share of the memory for searches from when they are read until their last alert
is sent. An idle follower holds nothing. A listing is refused at its start if there is no room.

**Test.** `a_listing_accounts_for_what_it_holds_and_is_refused_without_room` in `alerts/tests/alerts/listing.rs`, which fails
if nothing is charged.

**Limits.** A section is charged just after it is decoded, since its size is not known before.
