# Lines that slid out of an export are not rebuilt after their segment is lost, although the bucket keeps their version

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, an export slides, and the index's segments are then lost. The lines that slid out are never rebuilt, though the bucket still has their version, and answers stay partial. That breaks P20 and P109. In the control the new export shares no line with the old.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced; the rest of an overwritten text is rebuilt only from the index's copy.

**It stands.** No fix has been tried.

**Test.** `known_issue_lost_copy_is_not_rebuilt_from_kept_version`, which is expected to fail.
