# Second readings of the tests that changed with format 5

A second reader (a model), who wrote none of the changes, read every test, judge and planted fault that changed between a7f48b47 and 7e2bdffc, and five claims of no bug or no possible fix.
The verdicts come from reading. No Rust was built or run, and no history was judged again. `planted-faults/run.py verify` passes.

| Test or claim | Verdict | Why, and the smallest mend |
|---|---|---|
| `a_log_that_is_cut_back_and_says_its_last_line_again...` | **Looser** | The old input did look like an erasure. But a log that is cut back in its own inode, and has never repeated a line, now loses the repeated event and its alert, with no test and no known issue. Drop `repeats_a_line` where the inode is kept, or list the look-alike and keep that case as a test |
| `misdated_object_of_a_large_source_pages_after_a_restart` | **Looser** | The kill now waits for an internal mark, which a later tick writes. A kill after the wait for indexing and before that tick can still skip the file. Let the wait include the mark, and delete the test's two new lines |
| The simulation's "never delivered"; the promise check's receivers | **Looser**, though unchanged | A stand-in now has its alert's ID, so it passes for delivery and for a recorded alert. Leave messages of stand-ins out of `delivered`, and let the promise check refuse them where no alert was damaged |
| `a_batch_that_seems_lost_for_half_a_minute...` | **Looser** | It failed if a stand-in was sent, and `real_ids` now hides one. Assert that no request is `unreadable`. The other two uses of `real_ids` are as strict |
| `any_field_at_any_depth...` | **Looser** by one input | `expires at 2030..., said on 2026...` was reworded. Keep it too, demanding a guess that is not 2030 |
| The tests of mounts | **Looser** by one case | Nothing replaces `a_placeholder_under_a_mount_point_blames_no_sound_node`: add `.keep` to `TwoViews`. The old log's test now expects the sound node to decline, but rightly demands that its new file is indexed |
| K17 | No fix is possible, but **"loses nothing" is wrong** | A verdict that a stuck file holds is dropped if its rule is removed or begun afresh meanwhile, however long it has been due. Say so, with a `known_issue_` test, or count it in `not_judged` |
| K20 | Holds | No wait prevents the alert. A correction could follow it, and is not built |
| K59 | Holds | The two receivers answer alike until the pause ends. An older test shows that other rules then get through |
| K51, and its new test | Holds: no bug | The count omits no indexed line, and P7 and P106 said so before. The old test demanded a gap over a covered range |
| K61, and its renamed test | Holds | The bytes are equal. The old assertion stays, with more |
| J1 | Old was wrong; as strict | Only for listed files that had expired and been overwritten, by count and width. The gap excuses no line |
| J2 | Old was wrong; as strict | The hour is P21's, and no older line may show. Not yet tried in a run |
| J3 | Old was wrong; as strict | The stall must be named for the line's time, last 30 s and meet a fault of all nodes or the store. Without the unrelated gap, the old judge accepted it too |
| `gaps`, `overwrites`, `old_versions`; the judge of histories; the oracle of sequences | Old was wrong; as strict or stricter | They demanded or excused wide gaps, pages for old lines, or a sequence of one line. Values are still exact |
| `notified`, bookkeeping, titles in prose, `later_pages_start...`, `lookup`, `expiry`, backups and restores | Old was wrong, or the interface changed; as strict | Each keeps its demand, or has a new test for the other side. The clock's jump is back to its stricter text |
| The other renamed `known_issue_` tests | As strict | The same demand, often on more inputs |
| `saves`, rigs, `cursor`, `names`, `balancers`, `format_4`, `revocation`, the simulation's plumbing, the plant `AlertAgain` | As strict | The old seeds and assertions stay. The plant must now defeat prints too. Page tests were only added to, and `faults.toml` is unchanged |

Since then the tests of a cut log, of prose, of lies and the simulation's receiver are strict again. `misdated_object_pages`, the placeholder under a mount point and the promise check's receivers are not.
