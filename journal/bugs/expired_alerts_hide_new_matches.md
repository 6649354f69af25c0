# Expired alerts hid a file's new matches

**Found by** the reviewer of known issues (a model).

**How it showed.** Once a file's alerts had expired, indexing it again under an edited rule raised nothing.

**Cause.** Nothing was left to tell a new match from an expired one, so the rule was passed over.

**Fix.** Expiry leaves a *trace* of each match: a hash of rule and text, its number, and what it was counted for. The batches of one commit share an object under `traces/`, and a ledger row points into it.

| Option | Why not |
|---|---|
| Keep the alerts' objects | Their text must leave the store |
| Hashes in the file's entry | A growing log rewrites its entry at each commit, and a storm would make it megabytes |
| Hashes in ledger rows | At 100 million counted matches a day, over 1 GB a day of ledger |

If a new reading no longer meets each traced match as it was, the rule still raises nothing new there, since a hash cannot show that one record was cut out of another. [Damaged and unlisted alerts](lost_alerts_hide_new_matches.md) were taken up later.

**Test.** `an_expired_match_is_told_from_a_new_one_of_its_rule` in `alerts/tests/alerts/expiry.rs`; `known_issue_untraced_alerts_hide_new_matches_of_their_rule`.

**Cost.** An estimated 11 bytes for each expired match, for good, and one read of each batch as it expires.
