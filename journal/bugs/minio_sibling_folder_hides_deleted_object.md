# A large sibling folder hid a deleted object on MinIO

**Found by** a tester (a model).

**How it showed.** With `web-old/` beside `web/`, a kept version under `web/` was never found.

**Cause.** MinIO cuts a listing short if it starts inside a folder. Only listings of objects went folder by folder.

**Fix.** Listings of versions do so too, on any server but AWS.

**Test.** `a_deleted_object_is_found_in_a_folder_with_a_large_sibling_on_minio`.

**Cost.** Two more requests for each folder above a range's start.
