# nginx's lines in syslog or Docker's JSON had no fields

**Found by** a model, as a lead that was then reproduced.

**Showed.** `client_ip=203.0.113.9` found nothing, and in syslog a user agent's `client_ip=` was taken for the client. In an error
line, bare or in syslog, `{"client_ip":"10.0.0.1"}` in a referrer met a rule's exclusion.

**Cause.** A message was searched only for JSON, XML, audit records and pairs, and with no regard to who wrote which part.

**Fix.** `formats/carried.rs` reads such a message as a web server's line. The record remembers which fields the server gave, and where
the client's text starts (`WebLine`). JSON and pairs add no value to those fields, and give none from that text. Unquoted pairs after a
request are the layout's, and all count. In a wrapper, only the server's own fields can excuse the line from a rule.

**Wrong guess.** f3082ea did this without that memory, and was undone. It trusted all under the wrapper, so a client's JSON silenced a rule.
It dropped every pair with a name that either format may give. And it left the port on Apache's `[client 2001:db8::9:4711]`.

**Cost.** A program's own `level` or `message`, in JSON inside an error that names a client, is now only at `message.level` and
`message.message`. Every record is searched for `[client ` before its text is taken as written. Counting by `status` or the like
parses each JSON record that has a `log` or a `message`.

**What the bytes cannot tell.** A user's name in an error's message may be JSON or a pair with a name that the server does not give,
just as a program's own message may. It gives that field, as it does in any line of text.

**Tests.** In `records/tests/reading/mixed_files.rs`: `a_web_servers_line_in_syslog_has_its_fields`, `a_web_servers_line_in_json_has_its_fields`,
`a_clients_json_adds_nothing_to_an_error_lines_fields`, `no_text_of_a_client_speaks_for_the_server_however_its_line_is_carried`, and against
overreach `what_a_program_or_a_layout_adds_to_a_web_servers_line_keeps_its_fields`. In `cli/tests/end_to_end/reading.rs`:
`a_wrapped_web_servers_fields_are_found_and_only_they_excuse_its_line`.

**Open.** The user's name above has a test: `known_issue_json_in_a_users_name_gives_fields`. Dropping JSON there would cost PHP's and Lua's own messages their fields.
