# A Defender event had the time of its export

Found by a tester (a model).

**How it showed.** An event of a laptop that had been offline for 17 hours was missed by a search of its hour.

**Cause.** The envelope's `time` was the first usual field.

**Fix.** `properties.Timestamp` comes first where `category` starts with `AdvancedHunting-`, and so does Azure SQL's `originalEventTimestamp`.

**Test.** `an_event_in_azures_envelope_has_its_own_time_and_not_that_of_its_export`.
