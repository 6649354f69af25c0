# Second readings of the tests of rules

A test that a fix changes must stay as strict. Commits 8b3acc2, 9b516fa, 636c8ea, e3b99e4, 54f98b8 and 6f57eef to d84b37f were read by a model that had written none of them.

| Commit, test | The change | Verdict | Now |
|---|---|---|---|
| 8b3acc2, `counting.rs` | Calls that can now fail are unwrapped | As strict | |
| 8b3acc2, `rule_trials.rs` | A known issue became a test, with one more demand | Stricter | |
| 9b516fa, `cases.rs` | Four tests of forgetting get no room to spill | As strict: those are the conditions that they had | |
| 9b516fa, `known_issue_counting_past_its_budget` | Other input, and a limit on the store | Right. The old input is in `a_crowd_beyond_the_memory_...`, under four faults | |
| 9b516fa and 54f98b8, `model.rs`, `rig.rs` | A second run with spilling, which loses a new page each time | Stricter, and the old seeds draw what they drew. But its two groups never fill the store or leave most of a page behind | `pages_survive_crashes_two_owners_and_losses` has 180 |
| 636c8ea, `misses.rs` | A known issue's line moved into a table | Stricter: it is tried in three wrappers | |
| e3b99e4, `http.rs` | 429 and 410 are other outcomes, and three hours of patience became a minute | The old demand, that neither is ever due to one message, was the bug. Stricter in time | |
| e3b99e4, `a_receiver_that_is_overloaded_...` | No longer demands an hour's rest after a 410 | That hour was the bug. `a_receiver_that_is_gone_...` bounds the requests instead. Nothing tried a 410 with `Retry-After` | It must be obeyed |
| e3b99e4, `rule_plans.rs` | Demands which rule is left, and not only how many | Stricter | |
| 1653e10, `nesting.rs` | The tower that must be refused was replaced | The old one is harmless and now accepted, but nothing showed that | It must alert once, within 32 MiB |
| d84b37f, `rejections.rs` | Checks every rule, but lost the limit of one message in 20 s. Slack's became a known issue | Looser: that limit was no longer tried on webhooks and PagerDuty | All three kinds at all three limits |

The other commits only add tests.

## Their code

Reading the spilling of counts against crashes, changes of owner and lost blobs found four bugs:
[a lost doubt](bugs/rebuild_forgets_doubt_of_pages.md), [a full store that kept the oldest groups](bugs/counting_past_its_budget.md),
[a false alert beside a forgotten window](bugs/late_match_of_forgotten_window_is_alone.md) and [two owners that stall](bugs/two_owners_stall_counting.md).
Pages are stored before the commit that names them, a page that stays named is not retired, and an ousted owner cannot commit, so a crash loses no count.
