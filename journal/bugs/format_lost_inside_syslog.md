# Formats were lost inside syslog

**Showed.** `CEF: 0` was no CEF, and audit records lacked the pairs in `msg='…'`.

**Cause.** rsyslog adds a space, and audit was known only at a line's start.

**Fix.** Both are recognised in syslog's message. Santa's values, which were cut at spaces, are parted at bars.

**Test.** `a_format_keeps_its_fields_inside_syslog` in `records/tests/reading/own_fields.rs`.
