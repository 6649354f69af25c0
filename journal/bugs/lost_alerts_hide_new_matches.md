# Lost or unlisted alerts hid a file's new matches

**Found by** the reviewer of known issues (a model).

**How it showed.** Indexing again under a wider rule raised nothing in a file whose alerts were damaged, or in lines trimmed off a log that had alerted in over 64 commits.

**Cause.** Nothing told a new match from a recorded one, so the rule was passed over.

**Fix.** Each alert's [trace](expired_alerts_hide_new_matches.md) is kept from the start, [with its ID](stand_in_has_another_id.md). The rests of a log name all its batches, through rows that they share.
Giving each rest the whole list would grow with the square of an export's age. Recording every doubtful match again would double alerts and counts.

**What stands.** No fix was built for these.

| Case | Why |
|---|---|
| Lost matches that were only counted. Only their own rules are passed over | Their traces would be over 1 GB of ledger a day, or a second object for each batch |
| What format 4 expired, lost or cut | No trace exists, nor the rule's text of that time |
| Equal lines that a trim divided, of which a newer rule met only some | Each part is indexed again by itself, and takes the same match for its own |

**Test.** `crates/indexer/tests/indexing/untraced.rs`, and `known_issue_untraced_alerts_hide_new_matches_of_their_rule`.

**Cost.** An estimated 12 bytes for each alert, and its file's name for each rule, beside the ID. Each trim writes a ledger row for every 31 batches of its log, and a rest that is indexed again reads them all.
