# `source set` kept an old category

**Found by** a model, as a lead that was then reproduced.

**Showed.** After `--logsource product=linux` the source still had its earlier category, and so got other rules. `--field-map ''` was refused.

**Cause.** The change is a merge patch, and named only the parts given.

**Fix.** The patch names all three parts, and an empty field map is null. A new source's settings are that patch applied to nothing, so empty values work there too.

**Cost.** `--logsource category=` now clears the whole kind, where it cleared that part.

**Tests.** `a_setting_is_replaced_whole_and_an_empty_value_resets_it` in `cli/tests/end_to_end/commands.rs`.
