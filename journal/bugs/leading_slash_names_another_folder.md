# A leading slash named another folder

**Showed.** `s3://logs//app/` became `s3://logs/app`, and every answer was a complete zero.

**Cause.** Slashes were trimmed from both ends of a prefix.

**Fix.** A source's prefix keeps its leading slashes, and containment compares keys, not paths. An index's URL still drops
them, since an upgraded node must find the catalog that it wrote.

**Test.** `keys_with_empty_segments_are_read_and_deleted_as_they_are_spelt` in `store/tests/replies.rs`.

**Limits.** A source that was added with such a URL is stored without the slash, and must be added again.
