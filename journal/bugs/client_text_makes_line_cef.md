# A client's text made a line CEF

**Showed.** A user agent with ` CEF:0|…rt=…` took an access line's fields and time, so its rule was silent and retention
removed it.

**Cause.** CEF, LEEF and PAN-OS were accepted after any prefix.

**Fix.** What stands before them must be only syslog's header: times, a host and a program. An access line is likewise
refused where another log's message quotes it. A first rule of two words after any time let `Invalid user` pass for a
host and a program.

**Test.** `cef_counts_only_where_a_message_starts` in `records/tests/reading/own_fields.rs`, and
`a_clients_text_changes_no_format_time_or_other_field` in `records/tests/reading/client_text.rs`.
