# An export does not name its format, so an older release imports it and then fails

**Found by** a tester (a model).

**How it showed.** An export does not say which format its catalog has. So 0.4.0 imports one of format 6 with exit 0 and gives it a head of format 5, on which its nodes call the catalog damaged and index nothing. Promises: P78 (a newer format is refused, never misread or taken for damage), P65 (an unsound export creates no head). Control: 0.4.0 refuses a backup of the same index.

**Cause**, as far as it was traced by reading the code of 0.5.0: catalog/src/archive.rs:43-66 writes no format, and :108 gives the head the importer's; the refusal at :47 (head.rs:141) knows only heads without terms, so 0.5.0 also exports an index of 0.3.0, which 0.3.0 then cannot import.

**Fix.** An export begins with an empty envelope whose version is the format. Every earlier release takes that for the work of a later one, and not for damage. An import refuses a later format, and gives the head the named one. An index whose format in force is not the program's is not exported, as the manual already said. Before, only heads older than format 3 were refused.

**Test.** `an_export_of_a_later_format_is_refused_and_one_that_names_none_is_imported` and `an_index_of_the_last_release_is_not_exported_either` in `catalog/tests/catalog/backups.rs`.
