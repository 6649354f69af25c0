# Logs in Google Cloud are read again when their storage class changes

**Found by** a tester (a model).

**How it showed.** A lifecycle rule moves indexed objects of Google Cloud to Coldline, which moves their modification time and keeps their generation ("Object Lifecycle Management", SetStorageClass). Spoor takes each for a new upload, and fetches and indexes all of them again from the class that charges for it (P27: the same bytes change nothing). In the control the class stays.

**Cause**, as far as it was traced by reading the code of 0.5.0: catalog/src/state/file.rs:284 and indexer/src/discovery/reconcile.rs:797: every Google object has an ID, so a new modification time counts as a new upload; the listing drops Generation.

**It stands.** No fix has been tried.

**Test.** `known_issue_new_storage_class_reads_google_logs_again`, which is expected to fail.
