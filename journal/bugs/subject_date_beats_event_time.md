# A subject's date beat the event's time

**Showed.** `created_at` beat `log_time`, and `Date` beat Serilog's `@t`.

**Cause.** The usual names were taken in one fixed order.

**Fix.** The weak ones yield to a stronger usual name, or to a field at the top that names the event. Ranking them with
all fields would have let `closed_at` beat `created_at`.

**Test.** `a_subjects_date_yields_to_the_events_time` in `records/tests/reading/own_times.rs`.
