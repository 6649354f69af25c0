# A catalog of a newer format was called damaged

**Found by** the checker of the promises, a model. A sound head of format 4 gave "the catalog is damaged", which points an operator who went back a release to a backup.

**Cause.** The format's number was checked before the checksum that covers it, so it could not be told from a flipped bit.

**Fix.** The checksum comes first, and a later format has an error of its own.

**Test.** `a_later_format_is_not_taken_for_damage` in `catalog/src/codec.rs`.
