# Framing and parsing records

## The problem

Indexing has 5 ms of CPU for each MB, for inflating, parsing, tokenising and thousands of rules. A rule looks up many
fields, most of them absent. And the index is only right if it sees all the text that the matcher will see.

## A parser of our own

`experiments/json-parsers`, MB/s on one core of a busy AMD EPYC, best of five for each block:

| | CloudTrail | Sysmon | Okta | Zeek | real Windows | real CloudTrail |
|---|---|---|---|---|---|---|
| serde_json, to a tree | 317 | 422 | 231 | 167 | 616 | 442 |
| simd-json, to a reused tape | 1,688 | 1,851 | 1,198 | 845 | 2,087 | 2,120 |
| **Ours** | 2,895 | 2,887 | 1,951 | 1,291 | 3,358 | 3,696 |

Ours does less: it neither checks UTF-8 nor converts numbers. That is also why it is needed, since one invalid byte
must not cost a record its fields. These figures are of the first version, which made one pass; [two](#two-passes) replaced it.

- **Escapes.** The parser writes a decoded copy of the record once it meets a backslash. Fields point into that copy and
  the index tokenises it, so the two cannot disagree.
- **Lookups.** A path's signature is its length and last character. Both are known while parsing, with no hashing,
  and a dotted key gets the same one as nested objects.
- **Columns.** The first CSV parser ran at about 500 MB/s, a fifth of the speed of JSON, which we had expected to be
  the slow one. Finding delimiters 64 bytes at a time, not copying column names and a short cut for ISO dates brought
  it to about 1,050. Syslog is now the slowest at 530 to 740, much of it spent finding `key=value` pairs.

## Two passes

Parsing was about half of an aggregate. A field cost about 15 ns: finding a string's end waited on finding its start, and each
loop over digits or a long string ended on a branch that could not be foreseen. Now a first pass lists the quotes, 64 bytes
at a time, and decodes escapes. A second reads four quotes at once and checks what stands between them. CSV lists its
delimiters likewise, and the three usual spellings of a time are read eight bytes at once.

Fields, text and time, in ns a byte, by [experiments/old-and-new](../experiments/old-and-new) on a busy Zen 5. Only the
two figures in a cell were taken together.

| Old, new | AVX-512 | The new code held to AVX2 |
|---|---|---|
| Real Windows events | 0.44, 0.30 | 0.42, 0.33 |
| Real CloudTrail | 0.58, 0.34 | 0.41, 0.26 |
| Real Zeek JSON | 0.88, 0.53 | 1.05, 0.75 |
| Real Zeek, tab-separated | 2.15, 1.66 | 1.40, 1.11 |
| Real Apache log | 2.21, 1.34 | 1.71, 1.13 |
| Real auth.log | 2.00, 1.02 | 1.91, 0.97 |
| Generated Sysmon | 0.59, 0.36 | 0.67, 0.50 |
| Generated firewall CSV | 1.30, 0.68 | 1.04, 0.63 |
| Generated syslog | 1.93, 1.49 | 1.60, 1.24 |

The index is only right if old blocks are read as they were. Beside the property tests, the old and the new code read
345,000 real, generated and mangled records alike.

- **The first two-pass version was slower than one pass** (Zeek 0.91 against 0.81). Its cursor was a struct that the compiler
  kept in memory, and copying it stalled on the stores before. One loop that enters objects without a call took it to 0.55.
  The same stall was in saving a record's time before each of a dozen formats was tried.
- **Decoding by compressing vectors** ([the loser](../experiments/json-escapes)) has no branch, but only AVX-512 has the instruction:

  | Time against the old parser | Compress, AVX-512 | Copy, AVX-512 | Compress, AVX2 | Copy, AVX2 |
  |---|---|---|---|---|
  | Real Windows events | 0.61 | 0.67 | 0.97 | 0.80 |
  | Generated Sysmon | 0.57 | 0.60 | 0.85 | 0.69 |
  | CloudWatch events | 0.52 | 0.58 | 0.83 | 0.71 |

- **Clearing 256 bytes for each record** was a tenth of CSV parsing in one profile. The slots now hold a stamp instead.
- **Parsing only as far as the wanted field** would be wrong: a later duplicate key adds a value, and a fault at the end takes
  all fields away. A record that [cannot have the field](scanning.md#records-without-the-fields) is skipped instead.

Text formats remain three times as slow a byte as JSON. No one item stands out in their profile.

## Framing twice

Storing each record's offset would cost a byte or two a record, 1% of a flow log. So a block is framed again at search
time, when the bytes after it are not there. The rule that makes both runs agree: framing may look past a record only
to give up on a brace or quote, and running out of bytes gives up in the same way. The tests reopen every block that
they read; 300,000 mangled files with block sizes from one byte up found no disagreement.

## Recognising formats line by line

Real files mix formats. In the samples, CEF and firewall lines come with and without a syslog prefix, and an audit log
holds 119 lines of garbage. So only formats with a header are decided per file. Even a header can be wrong: one IIS
sample has 15-column lines under a 22-column header, which put the user agent in `cs-username` until short lines
were tried against IIS's default columns first.

## Day and month

`01/02/2026` is settled by the setting, or by a clear date in the file. With neither, we could guess (silently wrong
half the time), fail the file (its lines vanish from hunts and rules, and one planted line could do that to any text
log), or give the record the file's time and warn. We do the last. The cost is that a search bounded by time can miss
such a record until the setting is made and the file is indexed again.

## What surrounds a record

Coloured text lines lost more than their time: the `m` that ends a colour code adjoins the next word, so `ERROR` and
`10.1.2.3` were not found either. Such a line is now parsed without its codes, and that text is one more piece. Codes
inside JSON values remain a known miss.

In 0.1.0, CloudWatch's `owner`, `logGroup` and `logStream` were unsearchable, so a hunt for an instance ID that stands
only in a stream's name found nothing. Each event now has them as fields. The price is that a hunt can return a line
whose own text lacks what was sought. We weighed three ways:

| | |
|---|---|
| End a block at each envelope | Firehose may write an envelope for every few events, so blocks would be tiny |
| Make the envelope a record of its own | finds the stream, but not its events, and renumbers records |
| **Keep the open envelope in the framer's state** | a block stores at most one, and framing meets the others again |

A block of 0.1.0 has no terms for its envelopes. Reading it with them would make a scan find lines that a hunt misses, so
its stored layout keeps the old meaning and new blocks store another.
