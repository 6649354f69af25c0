# A backup refused an empty place

**Found by** the tester of backups (a model).

**How it showed.** A folder that a console had made, or one on MinIO with only old versions, was "neither empty nor a backup".

**Cause.** A folder's marker and a common prefix counted as objects.

**Fix.** It lists without a delimiter, and passes over markers.

**Test.** `the_copy_of_a_file_with_only_a_header_is_backed_up_into_a_folder_that_a_console_made` in `crates/cli/tests/operation/backup.rs`.
