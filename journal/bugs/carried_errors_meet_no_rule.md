# nginx's errors inside syslog or Docker's JSON met no rule

Found by a tester of the clients and connectors, a model.

**How it showed.** A rule for `service: nginx` fired on the bare line only.

**Cause.** Rules knew an error by its format, and the record has its carrier's.

**Fix.** A carried error also has the field `web_error_level`. `level`, `pid` and `message` would not do, since many programs' JSON has them.

**Test.** `a_web_servers_error_meets_its_rules_inside_a_carrier`.
