# What came of the testers' leads on backups and promises

## Backups

| Lead | Verdict |
|---|---|
| A file that a rebuild was denied is tried again only after an hour, and not by `status --wait` | [Fixed](bugs/wait_ends_before_copied_logs_are_rebuilt.md) for the wait. Unasked, the pause stays |
| One lost batch keeps the last whole backup for ever | [Fixed earlier](bugs/lost_alerts_fail_every_later_backup.md) |
| A restore in place after a change of cluster key | Tried on real processes. The old key is refused. With the new one, alerts wait and `status` asks for the old one too. With both, they are delivered. Nothing is lost; the manual now says it |
| A restore with a queue | A restore [must be told](bugs/restore_guesses_whether_to_page.md) whether to read it. Not run against a queue that had messages |
| A restore with spilled counting state | Not run. By the code, its pages are blobs that a register names, and all those are copied |
| A backup during a rolling upgrade | A tester's revived a token that the old node had revoked. [It no longer does](bugs/restore_revives_revoked_token.md) |
| Export and import were not run | `lifecycle.rs` and `moving.rs` of the cli's tests run them |
| A default backup lacks copies of parts of files (K28) | No longer so: it reads the block table. `the_copied_part_of_a_file_outlives_the_file_and_the_index` shows it |
| A backup has no credentials of its own (K29) | So it is, and that would be a feature. Nodes make the backup and prune it, so they would hold those too. The manual now names versioning and Object Lock as the guard |
| An erased line's text stays elsewhere (K57) | [Fixed](bugs/expired_alerts_of_directories_stay.md) for expired alerts. A live alert keeps it, since a recorded alert may not change. Exports and old versions of objects are out of Spoor's reach |
| Two of the extended check's restores gave no result in time | No hang was found. In three more runs, at loads of up to 260, every backup ended and every restored index was whole within 4 s of the wait's start. The two first records were not examined |

## Promises under load

| Lead | Verdict |
|---|---|
| Alerts come again under other IDs | [Fixed](stable-alert-ids.md). None did in those three runs |
| A line of a versioned bucket stays a gap after a restore | [Fixed earlier](bugs/restore_gives_up_old_versions.md), and not seen in those runs |
| `source dismiss` without names may be dropped | By the code, it goes through the amendment that [was fixed](bugs/dismissal_during_reindex_is_dropped.md). Not run |
| No shard was halved; the lag of rotated logs; wrong clocks, over 32 nodes, and further faults | Not followed here |
| Restarts were of one release | `rolling.rs` of the cli's tests mixes two formats. Not done under load |

The runs were `kills` with seed 9303, `storm` with 9203 and `rolling` with 9202, on debug builds. The last had one violation, before its restore: seven lines that had left a versioned bucket
11 s earlier were not marked as gone, although a wait had ended meanwhile. It was not traced.

## The model test

`crates/cli/tests/operation/restored_histories.rs` plays random histories on two real nodes, and compares lines, alerts and pages across a restore. It has found no bug in Spoor.
Six of its first 24 seeds failed by its own fault: it backed up just after shortening a retention, which takes some seconds to come into force, and searched the restored index at once.
