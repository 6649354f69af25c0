# Leads about failures, and what came of each

Testers (models) read these from the code. A developer (a model) went through them.

| Lead | Verdict |
|---|---|
| `take_over_note` retries for ever | No longer. Its failure is shown as the source's, the node declines the source after 20 s, and a part that stays lost for a minute is given up |
| `mark_all_that_are_missing` is not run again | No longer: the segments are news again if it fails. It does ask only for first objects, which is no bug. A search that meets a later one names the gap and reports the segment |
| A HEAD's refusal has no code | No longer. It is asked again with a GET |
| SQS's refusals neither renew credentials nor set the clock | [Held, and is fixed](bugs/queue_refusal_teaches_nothing.md) |
| `AWS_SSE_KMS_KEY_ID` goes to the backup's bucket too | It does, and buckets.md now says so. A key of another region fails the backup openly. Leaving the header out would break a backup whose bucket demands it. Not run against AWS |
| MinIO lists no uploads under a prefix | True, and harmless. On MinIO an upload that took 5 s was dated by its end |
| Replicas keep their origin's date | Holds as a case of K34 |
| `source remove` took 29 s under 503s | [Fixed](bugs/removal_waits_for_each_failing_read.md) |
| `bytes_pending` underflows; one source fills a shared queue; a profile's endpoints | Fixed earlier: [1](bugs/pending_bytes_underflow.md), [2](bugs/denied_source_blocks_queue.md), [3](bugs/credential_source_is_ignored.md) |
| K25, K49, K66 | Fixed earlier: [1](bugs/failure_to_decode_passes_for_no_text.md), [2](bugs/forgotten_file_taken_for_lost.md), [3](bugs/lost_notification_waits_for_the_sweep.md) |
| K50, an expired version is not listed as unreadable | No longer. The list of files asks the bucket for each such version |
| K53, the lag of 0.2.0's backfill | No longer. It is given as not known |
| K54, a lag that was once too high | Not seen again, and not tried again |
| K34, a new file with an old date is historical | [Fixed](bugs/slow_store_clock_skips_new_files.md) once the backfill has ended. Before a range's first listing it is a look-alike, which `slow_uploads.rs` demonstrates. In between it stands: `known_issue_a_slow_upload_that_ends_during_a_restart_in_the_backfill_pages`. 74140635 mends that by storing the names of all old files, but is woven into its other work, and was not carried over |
| K48, old uploads in parts page if uploads cannot be listed | A look-alike, in which Spoor takes the side that pages |

Those that say "no longer" were judged from the code.
