# Failures of different messages were taken for one message's

**Showed.** A receiver failed every third request of a storm. With 500s, messages arrived without their lines. With 502s, the whole turn was
set aside after 15 s, and what had been accepted was sent again.

**Cause.** Rejections and the time of failing were counted for a rule's turn, which may hold many messages, though each try got further.

**Fix.** A try that gets further starts both counts, and the pause before the next try, afresh.

**Test.** `a_storm_that_fails_now_and_then_keeps_its_text_and_does_not_start_over` in `alerts/tests/alerts/rejections.rs`.
