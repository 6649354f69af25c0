# A denied file whose name ends in 0 lost its notification

**Showed.** Away from AWS, the fix of [denied_head_deletes_notification](denied_head_deletes_notification.md) did not hold for
a name such as `part-00000`: the message was deleted, and the file waited for the sweep.

**Cause.** The key is listed from just before itself, and the character before `0` is `/`. A listing that starts in a folder
asks for the first key after it with a HEAD, which was the request that had been denied.

**Fix.** That listing never starts at a slash or a dot.

**Test.** `away_from_aws_a_denied_file_is_found_whatever_its_name_ends_with` in `indexer/tests/indexing/finding.rs`.
