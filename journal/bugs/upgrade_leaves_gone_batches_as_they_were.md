# An upgrade left gone batches as they were

Found by a tester (a model).

**How it showed.** Lines of OTLP that had left their file under 0.4.0 kept its records after the upgrade. A hunt by `body` found nothing and was complete.

**Cause.** 0.4.0 took a batch for a page, and each resource for a record. What is left of such a file is read again from its records alone, which were put into a page again, so today's reading saw no batch.

**Fix.** A resource or a scope of OTLP, or a table of results, that such an edition took for a page's element is put back into its batch. One whose page had other members stays in that page, so as not to lose those fields.

**Test.** `batches_that_had_left_their_file_are_opened_too`.
