# Logs in Google Cloud are read again when their storage class changes

**Found by** a tester (a model).

**How it showed.** A lifecycle rule moves indexed objects of Google Cloud to Coldline, which moves their modification time and keeps their generation ("Object Lifecycle Management", SetStorageClass). Spoor takes each for a new upload, and fetches and indexes all of them again from the class that charges for it (P27: the same bytes change nothing). In the control the class stays.

**Cause.** An indexed object with a version ID and a new date was taken for a new upload of the same bytes, which is indexed again so that its rows name the newer version.

**Fix.** The read of one byte that came before that already gives the object's ID. If it is the ID that was indexed, the entry only notes the new date (`Amend::Redate`, from format 7 on).

**Test.** `an_object_is_not_fetched_again_for_a_new_storage_class`.
