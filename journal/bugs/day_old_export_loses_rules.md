# An old export lost its rules

**Showed.** It imported without a word, with no rules and with gaps, and the successors of its segments were then deleted.

**Cause.** It named blobs and segments that are deleted within half an hour of being replaced.

**Fix.** An export holds every blob but the routers. An import lists what is missing, and the collector then spares every object that was there.

**Test.** `an_old_export_brings_its_rules_back_and_spares_the_successors_of_its_segments` in `catalog/tests/catalog/backups.rs`.

**Left.** Copied lines whose log file is gone, and whose segment was merged after the export, are kept in the successor but are a gap in answers (`known_issue_old_export_loses_merged_copies`). The export does not know that segment's layout.
