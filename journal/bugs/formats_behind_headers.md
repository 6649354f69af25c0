# Listed formats were lost behind common headers

**Found by** a tester of clients and their logs, a model.

**Showed.** No fields, and so no alerts, for CEF after F5's `ASM:` or RFC 5424's byte-order mark, for syslog and flow logs in CloudWatch's
export, and no `program` in BusyBox's syslog. In a Kubernetes node's log, a request's `vhost` was the runtime's time.

**Cause.** Each format had to start the line, or to follow a space. Any word before a client was a host or a forwarded address.

**Fix.** CEF and LEEF may follow a tag's colon or the mark, if all before is a header. A line that no format takes is tried again after its
first time and one word (`formats/exported.rs`), by formats that a message does not resemble. A facility and a level may stand before a tag.
A time or a logger's header before a request gives no fields.

**Tests.** `cef_and_leef_follow_a_tags_colon_or_a_byte_order_mark` and the three after it in `records/tests/reading/product_logs.rs`.

**In JSON.** `product: linux` rules also missed `journalctl -o json`, and syslog in a shipper's `message`. Such a message now gives its program, under a name
that wrapped JSON is unlikely to have, and rules go by that or by `SYSLOG_IDENTIFIER`. Test:
`syslog_that_journald_or_a_shipper_wrapped_meets_its_programs_rules` in `cli/tests/end_to_end/reading.rs`.
