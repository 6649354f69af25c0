# A rotation during an upgrade left a gap

**Found by** the tester of changing files (a model).

**Showed.** A generation of 0.3.0 that moved by two and was compressed paged again.

**Cause.** Its entry had no clue of its text.

**Fix.** The [hunt for lines](header_with_digits_hides_generations.md) needs none.

**Test.** That of the hunt.
