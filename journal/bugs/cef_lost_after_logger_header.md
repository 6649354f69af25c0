# CEF and access lines lose their fields after a logger's header

**Showed.** `<time> INFO [main] a.Audit - CEF:0|...`, CEF behind Solaris's, rsyslog's or NetScaler's remark, and requests behind a Python logger, a container's prefix or a forwarded `a=b,` came out as text, even with `format: cef`. A second time or priority after two plain words still made a message CEF.

**Cause.** The check that keeps a client's text from changing a line's format knew only syslog's header, and forgot the words before each time.

**Fix.** A logger's header is recognised (`formats/logger.rs`), a chosen format takes any prefix, and a quoted request must be within days of its line, not a year. A client who writes a whole `[tag]` or a whole message can still make the line CEF (`known_issue_clients_whole_message_makes_a_line_cef`).

**Test.** `an_event_keeps_its_format_after_a_loggers_or_a_relays_header`, `a_message_that_quotes_an_event_stays_a_message`, `a_source_of_cef_reads_it_after_any_text`, `a_request_keeps_its_fields_after_what_is_logged_with_it`.
