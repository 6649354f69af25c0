# Nested text: one parser, whatever wraps it

## The problem

CloudWatch's message went through the parser of bare lines. Syslog's message and a shipper's `message` each had a partial copy, which
had grown one format at a time. So auditd and Windows XML in Filebeat's JSON gave no fields and met no rule, in silence. Routes made up for the
copies with guesses of their own, such as "the message holds ` msg=audit(`", which a client's text could meet.

To size it, 12,325 real lines (auditd, syslog, Apache, nginx, CEF, PAN-OS, ALB, S3, and Windows events turned into XML) were put in five
carriers and run under SigmaHQ's rules:

| Carrier | Alerts in 0.3.0 | Now |
|---|---|---|
| Bare | 182 | 182 |
| Syslog | 182 | 182 |
| Filebeat, Docker, Docker in Filebeat, journald (each) | 147 | 182, on the same lines |

## The design

`formats/nested.rs` hands all nested text to the list that bare lines use, and notes the format. A route asks whether any of a record's formats is its own.
A *message* differs from a *line* in one way: its header has been read, so words before a format are prose that quotes it.

| Question | Tried or weighed | Chosen |
|---|---|---|
| Do pairs in a wrapper's prose give fields? | Only with a format, which leaves `SRC=` of a firewall line in journald a silent zero | Always, as bare. They cannot excuse a line unless the source names its wrapper |
| Which wrapper may excuse a line? | Deleting the list of shippers' keys for the setting, which makes every Filebeat source raise false alerts until it is set. A shipper's signature (`agent.type`), which lets an intruder's whole `message` excuse an event that Filebeat shipped. The file's first lines, which an intruder may write | The setting decides. Without it the list stays, and also takes the labels that text lines already knew (`env`, `site`). That mends the reported key, not the kind: `cost_centre` and `actor` cannot be told apart |
| JSON in a user's name in Apache's error | Never at the top, which misses PHP's own JSON | At the top, but it excuses nothing. `--wrapper none` takes it away |
| A shipper's own `type` hides auditd's | Letting the inner field win everywhere, which lets a `message` hide an event's fields | Only routes chosen by a text format read the line first (`@line.`) |
| The kernel's `type=1309` | A second value `EXECVE`, which no prefilter could see in the bytes and which would change `count by type` | The route maps the rule's name to the number |
| Blocks of 0.3.0 | | `formats/third_edition.rs`. An index of the 73,950 records above, made by 0.3.0, gave the same fields and times |

On the 356,402 records of the sample logs no field was lost and no time or format changed. 1,427 records gained fields: pairs in Windows' rendered
`Message` and Zeek's syslog, and WAF's headers. The public rules kept all 710 alerts. Four of the five new ones are WAF's and CrowdStrike's, and one is CloudFront's.

The cost was not measured. Each `message` is now tried against every format, and an aggregate can no longer skip a JSON record that has such a key.

## What went wrong

- After a logger's header, pairs are taken from JSON while it is still escaped, and hid the wrapped line's true ones. The first fix hid all of the record's
  own fields, syslog's `host` among them. A fuzz test that nests mangled lines in random carriers found that at its 215th seed.
- Ending sudo's pairs at `COMMAND` everywhere lost `A=b` in `env A=b`, which a test asked for. Only sudo's own keys end there.
- `@line.` was first used for JSON access logs too, where a request in `message` would have stood in for the record's own.

## syslog_loose

Version 0.23.0 gave the same host, program and process for 9,421 of 9,524 real syslog lines. In the sampled others it was wrong or no better: it drops the
program of a line with no host, and takes the first word of an untagged message for one (`Google` of `Google Chrome[7]:`). It was right on launchd's `name[1] (job):`,
where ours gives no program. It reads no pairs or nested formats, and it accepts any line, so the code that tells syslog from other text would stay,
as would ours for old blocks. Not adopted. Speed was not compared.
