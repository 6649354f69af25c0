# A file's layout is decided from its head, and a setting overrules it

## The problem

Sixteen expected failures and six ordinary inputs were misreadings. Earlier fixes had each added a guess, and two of the ignored tests demanded
opposite answers to the same bytes: `a.example - 203.0.113.9 - bob` is a host and its client, or a client whose user's name holds an address.

They were of three kinds, and only the first can be ended by more code.

| Kind | Cases | What was done |
|---|---|---|
| The format has an exact rule that was not used | ModSecurity, octet counts, Tomcat's quotes, Azure's tuples and dates, CloudFront's real-time log, a flow log's dash, a client's port, a fraction after a comma | Use the rule |
| Two files have the same bytes | the client, CR, a banner, an old time, a duration, a dated title, an open quote, a code page, a letter of Gurmukhi | Keep every line by default, and let a setting choose |
| The bytes are damaged | a change of encoding inside a line, zstd after text, nine layers of encoding | Report it |

## Decisions

**ModSecurity is framed by its boundary's ID.** Dating each line by the last part A could not work, since a request's body may hold any lines.
The first design ended an entry at any later part A, which let a body split its entry. The second ran to the entry's own last boundary, which let
an entry that a crash had cut swallow the file. Now a foreign start ends the entry only if its own end does not follow within 8 MiB.
The ends are indexed once for a block, since each of many cut entries would else look through it all.

**Azure's tuples are framed in place.** Rewriting the file as JSON lines into a copy would have been shorter, but stores every flow twice and shows lines that the
file does not hold. The keys above a tuple keep their whole paths, so queries written for 0.3.0 still find them. They are not also asides, as a
page's keys are: `rule=x | count` would be one too high for each file.

**`log_format` is nginx's and Apache's own syntax,** so that it can be pasted. A value ends at the first following literal that cannot be a part of it.
Wrong guess: that this needs no more. `%h %l %u` then read syslog's `Mar  1 10:07:00 ...` as a client, an ident and a long user.
Deleting the learning of the client's place was considered and dropped. It gives the one right address in files that the setting's users never touch, and
blocks of 0.3.0 need its other half anyway.

**Counts in characters stay.** The review proposed bytes only, and a setting. That would let a client split messages of senders that count characters, which is right today.
What was wrong was the exception above 64 KiB, and it existed only because counting is slow. With sums kept for each KiB of a block it could go: 20,000
messages whose counts are all 9,999,999 take 0.04 to 0.13 s in a debug build. 0.3.0 was as quick only where it swallowed them.

**Spreadsheets' numbers are respelt by the table,** not by the query's parser, which cannot know that `80,443` in JSON is a list. The plain number is the value, so
sums are right, and the written cell is a reading. No escape shows this in the bytes, so a block names such records for the prefilter.
Other tables are respelt only in columns whose first cells show such numbers, because looking at every quoted cell would slow all tables.
Where those cells could be lists too, the number is only the reading: a comparison finds it, and no value changes.

**An open quote at the end of a growing table is still judged,** if its later lines look like rows. Holding it lets any client delay a file's alerts with one
quote. `format: csv` says that the writer quotes properly, and then it waits.

**`encoding` recodes into a copy.** Decoding each line only if it is not UTF-8 would need no copy and would allow mixed sources. But short lines of GBK are
often valid UTF-8 (`通` is), and the second byte of a character of Shift JIS may be a backslash.

## Traps

- A search frames a block with nothing after it. The property tests found two places where a decision rested on later bytes: an entry's own end, and a count of
  UTF-16 units that ended inside a character. The second was in 0.3.0 too, and showed only at seed 6,851.
- `csv_header::renamed` runs at search time, but read times by the newest edition. It is now tied to the third.
- What is decided from the head is stored with the block, so it needs no branch on the edition. Azure's dates and both new framings have none.

## Checks

Of the 174 shared sample files, five are read otherwise than by 0.3.0: ModSecurity's, Azure's two, CloudFront's and the transit gateway's, which loses its dashes.
Writing five samples again in 174 ways found thousands marks, and ModSecurity with CR line ends. Both are fixed.
The access-log line of 200 KB of `"a ` takes 0.02 to 0.09 s in a debug build of 0.3.0: it had been fixed before, and has a test.

## Layers

Ten of the crate's top modules lay on one circle of imports, and four remain: `formats`, `decode`, `fields` and `view`, since decoded text may be a record in turn.
The rest was accident. `time` both read spellings, which formats need, and chose a record's time, which needs formats; the second half is now `dating`.
`Context` lived with the block, and detection called the public parser where the formats' own function would do. No behaviour changed.
