# `fieldsummary` omits a field whose name has over 256 bytes

**Found by** a tester (a model).

**How it showed.** A field whose dotted name has over 256 bytes, as in Kubernetes' managed fields, has no row in a complete `fieldsummary`, and nothing warns of it (P182: it has every field). Control: a search by that name finds the line, and a shorter name is listed.

**Cause**, as far as it was traced by reading the code of 0.5.0: records/src/record/field_names.rs:154 (names of over 256 bytes are dropped without a mark).

**Fix.** No name is dropped. One of up to 1,024 bytes is whole. A longer one is cut and ends in `…`, which keeps the cost of deep nesting linear. The values under a cut name are not counted, since they belong to several keys, and the index needs each value with its own key. Refusing such a line was rejected, as one planted key would stop `fieldsummary` for a source.

**What is left.** Summaries that 0.5.0 wrote lack these names until the source is indexed again. So a count by such a name is still a scan.

**Test.** `a_long_name_is_listed_whole_and_one_beyond_the_limit_by_its_start`.
