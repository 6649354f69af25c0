# `fieldsummary` omits a field whose name has over 256 bytes

**Found by** a tester (a model).

**How it showed.** A field whose dotted name has over 256 bytes, as in Kubernetes' managed fields, has no row in a complete `fieldsummary`, and nothing warns of it (P182: it has every field). Control: a search by that name finds the line, and a shorter name is listed.

**Cause**, as far as it was traced by reading the code of 0.5.0: records/src/record/field_names.rs:154 (names of over 256 bytes are dropped without a mark).

**It stands.** No fix has been tried.

**Test.** `known_issue_fieldsummary_omits_long_names`, which is expected to fail.
