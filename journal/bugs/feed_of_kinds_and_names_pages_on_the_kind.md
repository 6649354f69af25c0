# A feed of kinds and names paged on the kind

**Found by** a tester (a model).

**Showed.** With no header and rows such as `domain,evil.example`, no name alerted, and every line with the word `domain` did. 0.5.0 read it rightly.

**Cause.** Any known title in the first row made it the header.

**Fix.** A known title outweighs a name beside it only if it stands above an indicator.

**Test.** `the_kind_beside_a_name_is_no_title` in `lists/tests/stored_lists/formats.rs`.
