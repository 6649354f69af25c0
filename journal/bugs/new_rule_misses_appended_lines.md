# A new rule missed lines that were appended after it was saved

**Showed.** To a tester of growing logs, a model. Beside saves of 3,000 rules, 10 of 24 single rules had no alert for up to 84 of their lines. Nothing reported it.

**Cause.** A job took the rules, which may take seconds to load, and then the present version of a local log. The log's mark moved past lines that older rules had judged.

**Fix.** A job that finds a log changed since it was leased takes the rules again.

**Test.** `a_rule_judges_lines_that_are_added_while_a_job_waits_for_older_rules`, in `indexer/tests/indexing/live_logs.rs`.

**Cost.** Such a job asks the leader once more.
