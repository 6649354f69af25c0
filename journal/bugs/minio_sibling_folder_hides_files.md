# MinIO hid the files beside a sibling folder

**Showed.** With `CloudTrail/` beside `CloudTrail-Digest/`, most files were never indexed, in complete answers.

**Cause.** Asked to start inside `a/`, MinIO counts the keys of `a-b/` against the page, passes over the folders that are
left, and says that the listing is complete.

**Fix.** On any server but AWS, a range is listed folder by folder, so that no request starts inside a folder below its
prefix. That costs a listing and a HEAD for each folder that a range runs out of. The stand-in now cuts listings short too.

**Test.** `every_key_is_found_beside_sibling_folders_and_control_characters` in `cli/tests/end_to_end/buckets.rs`.

**Note.** It runs on MinIO too, which showed that the first fix was wrong. That one went on from the last key when a listing
ended, but MinIO still gives the files of outer folders after the cut, so the hole is in the middle.
