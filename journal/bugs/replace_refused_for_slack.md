# `--replace` was refused for Slack and PagerDuty

**Showed.** Mending such a destination without repeating `--kind` was refused, with advice that gave up its backlog.

**Cause.** A missing kind meant `webhook`.

**Fix.** A missing kind means that of the destination being replaced.

**Test.** `replacing_a_destination_keeps_its_kind` in `alerts/tests/alerts/rejections.rs`.
