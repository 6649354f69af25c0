# Web rules that anchor a path or a query missed

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** `cs-uri-stem: /admin` never fired on a load balancer, `cs-uri-query|startswith` only on IIS, and `/shell.php?x=.png` met an exclusion of `.png` paths on Apache and nginx. Two public rules were affected.

**Cause.** Where a log has one field for the URL, patterns were held to all of it, with a second pattern for a path's end.

**Fix.** `Test::InUrl` cuts the value and gives the test only its part. An escaped `?` in a path does not end the decoded path. Rewriting patterns as regular expressions was rejected: it would not cover `re`, and lists would cost far more.

**Test.** `a_web_rule_reads_a_request_alike_in_each_format`, now also on a load balancer's line.
