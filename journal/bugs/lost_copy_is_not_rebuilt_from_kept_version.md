# Lines that slid out of an export are not rebuilt after their segment is lost, although the bucket keeps their version

**Found by** a tester (a model).

**How it showed.** In a bucket that keeps versions, an export slides, and the index's segments are then lost. The lines that slid out are never rebuilt, though the bucket still has their version, and answers stay partial. That breaks P20 and P109. In the control the new export shares no line with the old.

**Cause.** The rest of an overwritten text was never read from its version, which also has the lines that later versions took.

**Fix.** A lost rest is read from its version, without the lines that the later versions of its key have. That is done only if exactly as many lines are left as the rest had.

**Test.** `lines_that_slid_out_of_an_export_are_rebuilt_from_its_versions`.
