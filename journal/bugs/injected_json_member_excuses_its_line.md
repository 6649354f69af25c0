# An injected member of JSON excused its line

Found by a tester (a model).

**How it showed.** A client wrote `","user":"admin` into a URL that was logged unescaped. `action=wipe NOT user=admin` then missed the record.

**Cause.** A repeated key was a field with two values, of which either could meet a negated condition.

**Fix.** A condition with a negation is also tried on the record's *variants*, in `record/variants.rs`. Planted text is all in one place, so the keys first met before it have their own value first, and the others last. That makes one variant more than there are repeated keys. With over 32 of those, nothing excuses the record.

Taking the key for absent would have let the client repeat `action` too. No term or field changes, so old blocks need no new index.

**Test.** `planted_members_excuse_nothing_wherever_they_stand`.

**Cost.** A record that a negation excuses has its keys hashed once, which was not measured.
