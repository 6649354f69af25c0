# Meraki's syslog lost `src` and `dst`

**Found by** a tester of clients and their logs, a model.

**Showed.** They were read as `pid` and `message_id`, so rules on them never fired.

**Cause.** After `<N>1 `, five words were always taken for RFC 5424's header.

**Fix.** Unless structured data follows in its place, the header ends before a pair or JSON, and after three words if its time is a number.

**Regression.** A tester of the fixes, a model, found that a valid header ended at a program or process with `=` or `{`. Before structured data it now does so only at JSON or three pairs. Test: `any_word_may_name_a_program_or_a_process_in_rfc_5424`.

**Second regression.** The same kind of tester found that `fw1 app user=root failed - bad password` then lost `user`. By RFC 5424 it is a valid header whose process is `user=root`, and ending the header at any pair had broken `app=web 7 LOGIN`. So one such word is now read both ways, as a name and as a pair, and two start the message. Test: `a_short_syslog_header_takes_no_pair`.

**Tests.** `a_header_that_only_starts_like_rfc_5424_takes_nothing_of_the_message` in `records/tests/reading/mixed_files.rs`.
