# A client moved values in web logs

**Showed.** A quote shifted IIS's columns, a path gave nginx's `client_ip`, and Apache's IPv6 client kept its port.

**Cause.** Quotes joined words in a log that quotes nothing, and the first label won.

**Fix.** A line that has its header's width is split plainly, nginx's client is the first outside quotes, and the port
is split off. The last label would have been the request's own. A path with a raw quote can still mislead it (`known_issue_quote_in_a_path_plants_client`).

**Test.** `what_a_client_sends_moves_no_value_of_a_web_log` in `records/tests/reading/own_fields.rs`.
