# An edition whose upgrade has no last pass

## The problem

The upgrade to 0.5.0 fetched every log, since [six forms had no trace](surveys.md#what-has-no-trace). That release began to note each file's forms in the ledger. This one had to use them: fetch under 2% of ordinary logs, and make no hunt partial but for the files that it must read again.

## Traces

| Change | Trace |
|---|---|
| Pieces of a container's line | The words `stdout P` or `stderr P`; or `log`, `stream`, `time` and a stream's name. Nothing in the index tells a line's length, so all of Docker's logs are read |
| CRLF after a pair | A wrapper, with a backslash or a CR; CloudWatch's envelope with a backslash; or a CR in a block whose records can have several lines. A CR alone would have named every text log from Windows |
| Azure's envelope | `AdvancedHunting` or `originalEventTimestamp` |
| A fold that rsyslog wrote in a mail's header | `subject`, `012`, `B` or `Q`, and a usual charset. [It is not exact](bugs/folded_subject_in_syslog_is_not_joined.md) |
| An IPv6 address after an interface's name | [None](bugs/ipv6_after_interface_name_is_missed.md), so older logs have it only once they are indexed again |
| A date in an ID | Text or pairs with a time in no usual place |
| The key of a page's list | A block of JSON that may hold a page and lacks CloudTrail's words. [It is not exact](bugs/key_of_grouped_events_is_lost.md#the-trace) |
| A long past mention | Such a time, and a line from 14 hours before the file |

A repeated key and a lone CR change only what excuses a line. They change no term, so they hold for all blocks at once and have no trace.

In `an_upgrade_from_format_6_fetches_only_the_files_that_read_otherwise_and_pages_for_none`, none of the generator's 22 files is fetched.

## What answers say meanwhile

| Option | Verdict |
|---|---|
| The second look, as before | It reads every old block that has the query's words, and gives up at 1 GiB, so one marked file makes large hunts partial for all time. It also keeps a block's records, so it cannot see an address that a cut has divided |
| One range over all the marked files | Two files make the year between them partial |
| **Up to 32 ranges for each source, from the survey** | They end where the reading has got to. A change that can move a time stands for all times until its file landed |

The second look now reads only blocks of 0.4.0 and earlier.

## Files with no forms

A wrong guess: that every file with format 6's reading has its forms noted. One that the upgrade to 0.5.0 found to read alike got the new reading's number and no forms.

| Option | Verdict |
|---|---|
| Take them to have no form | Silent misses in every index that began before 0.5.0 |
| Mark them all | Every query of those times is partial until the end |
| Find them by words and block tables | Nearly all text logs, and all JSON with a `message` |
| **Leave them to a last pass** | It fetches them all, but only queries with a field or a range are partial, and `--skip-last-pass` applies |

A file that reads alike still gets no forms, so the next edition meets these files again.

## Joining pieces

A record is one span of its block's text, and the other stream's lines can stand between two pieces.

| Option | Verdict |
|---|---|
| One record for all the lines up to the last piece | A line of stderr would excuse one of stdout |
| Spans that overlap, joined by the parser | Prefilters, alerts and the line as shown would all need to know |
| Join in the codec, as UTF-16 is decoded | The marks of a growing log would differ from those that 0.5.0 stored |
| **Write the run anew in a copy of the block, at the same length** | No offset, section or checksum moves. Only a copy for the index needs the text as it was written |

A growing log is held at the first piece of an unfinished line, and the other stream's lines wait behind it. A program could blind the rules that way, so the line is given up once the other stream has an entry from over a minute later. That is a property of the text, so a search frames the block as the indexer did. The file then counts as ending inside a record, as it does when a rotation divides a line.

Docker's mark, a missing line end, is also how shippers write whole lines. So a piece must have Docker's exact length too.

## What else went by the reading's number

A list's triggers did, and no key has changed, so they keep the old number. So did the fear that a line has expired by a misread time, which no change of this edition can cause.
