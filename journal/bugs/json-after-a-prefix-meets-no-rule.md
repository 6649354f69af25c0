# JSON after a prefix met no Sigma rule

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** CloudTrail, Okta, Zeek and Windows events behind Fluentd's, CloudWatch's, containerd's or syslog's prefix were found by their fields, but raised no alert.

**Cause.** Their families asked for the format `json`, and such a record is `text` or `syslog`.

**Fix.** They take those formats too. Access and error logs stay out, since a client writes their text.

**Test.** `json_after_a_prefix_is_of_the_same_kind`.
