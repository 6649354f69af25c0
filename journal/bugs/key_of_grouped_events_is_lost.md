# The key of grouped events was lost

**Found by** a tester (a model).

**How it showed.** In `{"203.0.113.9": [EVENT, ...], "svc_backup": [...]}`, no hunt, scan, sweep or rule found either key, and the answer was complete.

**Cause.** The object was taken for a saved page, and the framer stepped over the key of each list and of each object around one.

**Fix.** Each such key is an aside, except `Records` and `records`. Keeping those would give every file of CloudTrail a block of asides. CloudWatch's envelope lost text in a like way: its `owner`, `logGroup` or `logStream` if it had no events, or if the value was no string or the key was repeated. Those are asides now too.

| Option | Verdict |
|---|---|
| Leave the object one record | A large export passes the limit of a record, and its events lose their times |
| A field of each element | A search could join the key with an event. But a key is a name and not a value, so it needs an invented field, and the records that rules have seen would change |
| **An aside** | No record changes, so nothing alerts twice. `203.0.113.9 login` finds nothing, since they are two lines |

## The trace

The lost word is in no index, and 0.5.0 stored the same framer for CloudTrail as for any page. So the survey takes each block of JSON that is not plain lines and whose sections do not rule a page out, unless it has `eventVersion`, `eventSource` and `eventName`.

It takes too many: every file that is one object, and arrays or joined documents so short that they have one section. It misses three kinds, which keep their old reading until their source is indexed again:

- CloudTrail's events, grouped under other keys.
- A page in a block that had gone back to ordinary records by its last section, if no section starts in or among pages.
- The envelopes of CloudWatch named above.

**Tests.** `every_word.rs` in the tests of `spoor-records` checks on seeded random documents that every word is in a record or an aside. `an_upgrade_from_format_6_fetches_only_the_files_that_read_otherwise_and_pages_for_none` has two grouped files.

**Cost.** A saved page with no other key gains a block of asides. The survey reads the rows of all blocks but CloudTrail's.
