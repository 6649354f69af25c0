# A subsearch of `max` missed its own line

**Found by** a tester (a model).

**Showed.** `amount in (search * | stats max(amount))` found nothing if the greatest was written `990.50`.

**Cause.** The value passed through JSON, which respelt it.

**Fix.** Such a subsearch gives its column as text.

**Test.** `the_greatest_value_finds_its_line_however_it_is_spelt` in `cli/tests/end_to_end/subsearches.rs`.
