# A container's log lost its names inside another carrier

Found by a tester of the clients and connectors, a model. A tester of the fixes found it too.

**How it showed.** With Fluent Bit's `{"log": ...}` as a CloudWatch event's message, as EKS ships it, `user=ann` gave 0 alerts of 1, and no web, CloudTrail, Windows or sshd rule met the record. Likewise behind a prefix, and inside Filebeat's `message`.

**Cause.** A record had one wrapper, and only a key of the outermost document could be it.

**Fix.** A record has a chain of up to three. A further one counts only in JSON that is the whole of what carries it, but for a logger's header, so a client's JSON in a sentence or an error gets none. As before, a wrapper answers only for names that the record lacks.

**Exclusions.** An inner wrapper excuses a line only if no name stands before its JSON. The outermost is tried again without such names, which needs the record written anew. So `app.py {"user":"ann"}` two deep still alerts under `NOT user=ann`.

**Cost.** In an error line that is wrapped twice, JSON no longer adds values to the server's own names, as in one that is wrapped once.

**Tests.** In `rules/tests/rules/shipped.rs`: `a_containers_log_meets_its_rules_inside_another_carrier`, `only_a_whole_record_excuses_its_line_inside_another_carrier` and, against overreach, `a_clients_text_is_no_shippers_record`.

**Open.** That false alert: `known_issue_filter_ignored_after_a_name_in_two_wrappers`. Trying only the inner text again would lose the carrier's fields, such as a log group, so a rule that needs them could be dodged. No such fix was built.
