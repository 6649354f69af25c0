# nginx's lines in syslog or Docker's JSON have no fields

**Found by** a model, as a lead that was then reproduced. Open.

**Showed.** `client_ip=203.0.113.9` finds nothing, and in syslog a user agent's `client_ip=` is taken for the client.

**Cause.** A message is searched only for JSON, XML, audit records and pairs.

**Tried, and undone.** f3082ea read a message that looks like a web server's line as one. A tester of the fixes, a model, showed three new bugs:

- JSON in a client's referrer counted as the wrapped record's own, and silenced a rule.
- Any program's message that starts like Apache's lost `user=`, `status=` and other pairs.
- Apache's `[client 2001:db8::9:4711]` gave another address.

**Also open.** In an error line that is bare or in syslog, a client's JSON gives fields at the top, so `{"client_ip":"10.0.0.1"}` in a referrer satisfies a rule's exclusion.

**Tests.** In `records/tests/reading/mixed_files.rs`: `known_issue_web_servers_line_in_syslog_lacks_its_fields`, `known_issue_web_servers_line_in_json_lacks_its_fields`, `known_issue_clients_json_adds_to_an_error_lines_fields` and `a_message_that_resembles_a_web_servers_line_keeps_its_pairs`. In `cli/tests/end_to_end/reading.rs`: `a_clients_json_in_a_line_that_docker_wrapped_excuses_nothing`.
