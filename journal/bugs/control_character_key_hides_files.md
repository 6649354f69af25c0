# A control character in a key hid files

**Showed.** On MinIO such a file was never indexed, and its false name ended every listing of its range.

**Cause.** XML cannot hold the character, so MinIO wrote U+FFFD.

**Fix.** Listings ask for `encoding-type=url`, and are decoded if the reply says that they are encoded. The stand-in garbles
keys as MinIO does.

**Test.** `every_key_is_found_beside_sibling_folders_and_control_characters` in `cli/tests/end_to_end/buckets.rs`.
