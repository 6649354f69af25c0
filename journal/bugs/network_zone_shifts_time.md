# A network's zone shifts the time

**Showed.** `"zone":"west"` moved a local time by an hour, unmarked.

**Cause.** Zones in small letters counted in every zone field.

**Fix.** Under the bare name `zone`, a common word is no zone unless it is in capitals.

**Test.** `a_networks_zone_is_no_time_zone`.
