# A passing denial made a rotated object a copy

**Found by** a tester (a model).

**How it showed.** While reads of a log's new text were denied, its rotated object was recorded as a copy of that text. Its lines became a lasting gap.

**Cause.** A changed object that could not be read was believed to hold its old text, and the copy noted its new ETag, so nothing looked again.

**Fix.** The copy notes the version that is known to have the text. Each listing then looks at it again, until the changed object can be read.

**Test.** `a_rotated_object_takes_its_lines_once_the_denial_of_its_successor_ends`.

**Cost.** The copy is compared again at each listing while the denial lasts.
