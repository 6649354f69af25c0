# A duration is taken for a clock

**Showed.** `00:00:05 elapsed` under a dated line was dated the next midnight, as a guess. `Talk Time` was joined to `Call Date`.

**Cause.** A duration is written as a clock is, and only words tell them apart.

**Fix.** More such words are known. Other durations at a line's start are still marked clocks (`known_issue_duration_is_taken_for_a_clock`). Refusing long gaps would misdate quiet logs, and joining only known names would put other exports back at midnight.

**Test.** `a_length_of_time_is_no_time_of_day`.
