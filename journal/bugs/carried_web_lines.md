# nginx's lines in syslog or Docker's JSON had no fields

**Found by** a model, as a lead that was then reproduced.

**Showed.** `client_ip=203.0.113.9` found nothing, and in syslog a user agent's `client_ip=` was taken for the client.

**Cause.** A message was searched only for JSON, XML, audit records and pairs.

**Fix.** `formats/carried.rs` reads a message that is a web server's line. In JSON its fields stand under `log` or `message` and answer at the top, as wrapped JSON does. The record keeps its carrier's time and format, so Sigma's web rules still need the source's `logsource` and field map.

**Cost.** Each `log` or `message` is copied and tried as two formats. A count by such a field must parse every JSON record that has either key. Neither was measured.

**Tests.** `a_web_servers_line_in_syslog_has_its_fields` and `a_web_servers_line_in_json_has_its_fields` in `records/tests/reading/mixed_files.rs`; `a_request_that_docker_wrapped_is_found_counted_and_excused_by_its_client` in `cli/tests/end_to_end/reading.rs`.
