# A new schedule paged again beside a failed file

**Found by** a tester (a model), before any release had it.

**Showed.** A source had one failed file, and its scheduled rule was given another `schedule`. Lines that had alerted did so again under new IDs, as far back as the gap went.

**Cause.** A period that was owed was taken to have had no alerts under the old schedule. But a partial answer alerts, and leaves its period owed.

**Fix.** The alerts of the owed periods that it overlaps count as its own. Those of periods that were judged before its stretch still do not, so at the start of a stretch a line can alert again, as it can in the first period after any change of schedule.

**Test.** `what_partial_answers_have_raised_does_not_page_again_under_another_schedule` in `alerts/tests/alerts/scheduling.rs`.
