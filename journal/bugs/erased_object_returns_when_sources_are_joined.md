# In a bucket that keeps versions, an erased object is shown and pages again when its source is folded into the one around it

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, an object with a secret alerts, is deleted, and is erased by the manual's steps. Its source, which lies inside another, is later folded back into that one: it is removed, and the exclusion is dropped. The outer source then reads the erased version, shows the line again, records a second alert with its text, and pages for it. Promise (P128, P129, B4; internals/line-identity.md: a removed source's memory passes on). Control: the object is deleted but not erased, and does not page again.

**Cause.** A removed source left the one around it a memory only of its listed and expired files. The entry of an erased object is neither, so its kept version seemed never to have been judged.

**Fix.** The entries of objects that were erased or moved pass on too, unless the heir knows a later version.

**Test.** `an_erased_object_stays_erased_when_its_source_is_folded_into_the_one_around_it_on_minio`.
