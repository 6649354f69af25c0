# auditd's and sshd's rules missed lines of syslog

**Found by** a tester of the clients and connectors, a model.

**Showed.** An audit record that audispd or rsyslog had passed on had its fields, but met no `service: auditd` rule. A line of `/usr/sbin/sshd[1]:`, or of OpenSSH 10's `sshd-auth`, met no `service: sshd` rule.

**Cause.** The first was routed only by the format `auditd`, and has the format `syslog`. Programs were known only by their bare names.

**Fix.** Syslog that has `type`, and whose message holds ` msg=audit(`, is auditd's too. A program is also known by a path that ends in its name.

**Wrong guess.** Asking for `sequence` and a message that starts with `type=` missed a record after a tag without a colon or a second space, and took in an application's `type=download sequence=7`. A tester of fixes, a model, showed both.

**Limit.** An audit record in a shipper's JSON gives no fields, so it meets no such rule. Nor does a Windows event in XML there (`known_issue_audit_and_xml_in_a_shippers_json_meet_no_rule`). No fix has been tried.

**Tests.** `log_sources_are_recognised_with_no_settings`, `a_program_is_known_by_its_path_too`.

**Open.** After a tag without a colon or a second space the record is read as plain pairs, so it has no `sequence` (`known_issue_audit_record_after_an_odd_tag_has_no_sequence`).
Its hex arguments were thought to stay undecoded too, but do not (`an_audit_records_hex_arguments_are_decoded_after_any_tag`).

The fix also takes in any program's line that quotes such text, as sshd's does with a user's name (`known_issue_quoted_audit_stamp_meets_auditds_rules`). A tester of fixes, a model, found it.
The fix stays, since undoing it would bring back missed alerts. No fix was tried for either.
