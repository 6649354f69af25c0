# `rule test` skipped hidden logs that detection reads

**Found by** the tester of clients (a model).

**How it showed.** A folder whose match was in `.pm2/out.log` gave exit 1.

**Cause.** Logs were listed as rules are, without anything hidden.

**Fix.** It asks discovery's own `is_hidden_log`.

**Test.** `a_rule_s_test_reads_the_hidden_logs_that_a_source_does`.

**Cost.** Hidden folders such as `.git` are walked.
