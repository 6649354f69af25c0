# Lost or unlisted alerts hid a file's new matches

**Found by** the reviewer of known issues (a model).

**How it showed.** Indexing again under a wider rule raised nothing in a file whose alerts were damaged, or in lines trimmed off a log that had alerted in over 64 commits.

**Cause.** Nothing told a new match from a recorded one, so the rule was passed over.

**Fix.** Each alert's [trace](expired_alerts_hide_new_matches.md) is kept from the start, [with its ID](stand_in_has_another_id.md). The rests of a log name all its batches, through rows that they share.
Giving each rest the whole list would grow with the square of an export's age. Recording every doubtful match again would double alerts and counts.

**What stands.** No fix was built for these.

| Case | Why |
|---|---|
| What format 4 expired, lost or cut | No trace exists, nor the rule's text of that time |

**Test.** `crates/indexer/tests/indexing/untraced.rs`, and `known_issue_untraced_alerts_hide_new_matches_of_their_rule`.

**Cost.** An estimated 12 bytes for each alert, and its file's name for each rule, beside the ID. Each trim writes a ledger row for every 31 batches of its log, and a rest that is indexed again reads them all.

## Equal lines that a trim divided

Both parts of a divided log list the batches from before the division. If a newer rule had met only some of the equal lines, each part took the same match for its own, and indexing again found too few.

| Option | Verdict |
|---|---|
| Take a match with another number for doubt, and record it again | A trim moves every number, so nearly every match of a rolling log would be recorded twice |
| Store at the trim how many equal lines the other part took | We had thought this the only exact cure. It helps no row that exists, grows with every repeated line of an undated log, and misses an equal line that the log gains after the trim |
| **Count the other parts' equal lines when a part is indexed again** | Built, in `pipeline/identity/parts.rs`. Nothing new is stored, so it holds in format 5 too |

The parts are put in a fixed order, and each leaves those before it one match for each equal line. A part takes its newest matches first, since the fewest others list them.
So parts that are indexed again at once, on different nodes, agree without waiting for each other. A part that cannot be read counts as having one of each line of its times, which can record a match twice but loses none.

Parts are looked for under the names that the log has had, and their rotated forms. A part that has itself moved to an unrelated name reads its source's whole ledger, since the others may have moved too.
A clue for each log would be cheaper, but no existing row has one, and a clue leads to only 16 streams. The reading takes about a second for each million files, and is made only when such a part's matches are judged again.

**Cost.** Only a file that has matches and was divided or renamed pays: one range of the ledger for each name, and the blocks of other parts at its matched times. For undated lines that is every part.
