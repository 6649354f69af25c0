# An expired exception still keeps its rule from being given a `schedule`

**Found by** a tester (a model).

**How it showed.** An exception that was made from an alert has expired. It still makes `rule sync` refuse the whole folder once that rule is given a `schedule`, until someone removes it by hand (P142: an exception holds until its end; P143). The control is the same sync for a rule that never had one.

**Cause.** A filter that its rule cannot take refuses the change, and nothing looked at its end.

**Fix.** A save or a sync removes an exception from an alert that has expired and that its rule can no longer take. One that still holds refuses the change as before.

**Test.** `an_expired_exception_goes_once_its_rule_can_take_none`.

**Cost.** None.
