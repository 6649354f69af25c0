# Which names are files

## The problem

In a directory, names that start with a dot or end like a transfer's were skipped, with exceptions that had grown one by one: `app.tmp` was
read only with no other extension and no `app` beside it, and a dot folder never. So `.pm2/out.log` and `app.log.part` were named in
status and never read, while a mirror's `next.tmp` was read at once because it had been given its original's date.

## What decides now

| Name | Is read |
|---|---|
| Any that `--include` matches | always. Nothing else is, as with ripgrep's `--glob` |
| `x.part`, `x.tmp` and the like | if it is text, was made 30 s ago, and does not start like a file beside it whose name has the same first word |
| A dot file, or any file under a dot folder | if it ends like a log and is not binary |

The age is the time at which the file was made, which a copy cannot set back. The change time, as proposed, would never let a live log be read.

A dead transfer with no twin beside it looks like a log of that name. It is read, which may double lines but loses none, and `--exclude '*.part'`
chooses the other side. The same holds for `.snapshot/` against `.pm2/`. Reading everything under dot folders was tried on paper only: one `.git`
would fail as thousands of binary files and make every answer partial.

Comparing a draft with every file of its folder, and not only its namesakes, would also catch a transfer whose original has been renamed. It costs an open
for each pair at each listing, and equal text under unrelated names is two files everywhere else.

The manual used to say "add a skipped folder as a source". Such a pair is now a division, in which the inner source has the files.

## Rings

A write through a memory map may change no date. Zeros at the end show a log that is being filled, but nothing shows one that is written over. So the digest
of a plain file that is under an hour old, or a whole number of pages long, is compared at pauses that double from 5 s to 10 minutes. By calculation that is
about a dozen more reads of such a file in its first hour; it was not measured.

## Slow uploads

S3 dates an object by the start of its upload. In a source too large to list at `source add`, one that began 15 minutes before (a day, in parts) and ends
before its range is first listed shows the same key, date and ETag as an old file. At first only `live_from` let the owner move the line, and the default paged nobody.

The two do differ at `source add`: the bucket lists the uploads in parts that are under way. That is asked after the baseline's second has passed, so an
upload has either ended before the source was added, or is in the list, or is dated after the baseline. The list costs a request and 8 kB for each thousand.
An old object pages if an abandoned upload has its key. The day's margin stays, for stores that list uploads only by their exact key.

Where the list is refused, every old object in parts pages, unless `live_from` vouches for them. Refusing the source instead would have stopped
those whose buckets hold no such object, which nobody can know without listing all of it.

An upload in one request is in no list, and holds 5 GB at most. One that takes over 15 minutes still looks like any old object, and paging for all of those would
leave nothing historical: a year of alerts would page at `source add`. So here the default is not the side that misses no alert. `live_from` moves the line, and
a date before the oldest object chooses that side. A wider margin would only be another guess.

The two do differ once the range has been listed without the object. Polls used that, but a notification went by the date alone, so with notifications the
upload paged nobody even then. Both now follow one rule. Four more kinds of evidence are exact:

| Evidence | Covers an upload that ends |
|---|---|
| The time in an `ObjectCreated` event | before its range is first listed |
| The [stored names](waiting-files.md#beyond-the-queue) of the files that had no room lack it | while its range waits for room |
| The saved ranges say that its range had no history left | during a restart |
| The stored names of all the old files of a listing lack it | during a restart in the backfill |
| The ledger has another version of the object | during a restart |

The note of waiting files keeps the verdict, and a successor offers no historical file until it has read that note.

A restart in the backfill was first called a pair of inputs that look alike. It is none: a listing had told them apart, and was forgotten. One mark that says
"all is listed and noted" was considered. But the note of waiting files leaves out twins, and a lost part of it would make history page. So the old files that find room
are stored with those that do not, and each run vouches for its own keys alone. A batch stays until the saved ranges say that its keys have no history left.
Such a bucket now saves its ranges however small it is, and a successor reads the batches' tables before it lists.

An event that comes after the file was leased is too late to change how it is read. These were weighed from the code, and the last is built:

| Option | What it lacks |
|---|---|
| Replay | A lane has one position for each rule, so all of the rule's history would page |
| Read the file again as live | Each match gets a second recorded alert, and is counted twice |
| Copy its alerts to sections that are delivered but not listed | A counting rule's historical burst is muted by a historical alert and a live one is not, so there may be nothing to copy. That was decided while the two histories looked the same |

The event is acknowledged once a register names the object's key and ETag. The ledger notes the batches of an object's first reading as historical, and keeps that through
an overwrite. Its list of all batches would have paged for earlier versions and for later rules too. The register stays until counting no longer needs those matches,
since an old file that is read later may complete a window.

A counted alert names one line, so the others are found by rule, group, time and reading. At first a line with several readings stood for any group, and a
test delivered five alerts where two were owed. For a rule that reads other counting rules it delivered three for one: a line can have an alert's group and
time and be in none of its bursts. These were weighed from the code, and the last is built:

| Option | What it lacks |
|---|---|
| Compare the groups through aliases | A line between two bursts still passes |
| Count again, with the file's lines as live | Findings depend on the order of arrival, so it could miss a recorded alert |
| Keep each finding's files in the windows | Every match grows, and so does every page |
| Record each historical finding that is passed on, in a section that is no alert | A backfill stores an entry for each, and for a temporal rule that is one for each line of a burst. The size was not measured |

A finding that counted a late line is then a line to the rule above, at any depth. A rebuild of the windows records its findings too, since later alerts rest on those.

0.3.0 recorded no findings, so for its matches group and time still decide. Nor did it name the batches of the first reading. Its entry gives those of the
present text, which may include a reindex's or those of a shorter version. A late event used to deliver none of them, and now delivers all that are historical.

A copy is listed only for a message's own `--range` with `--historical false`, which leaves out its original.

After a change of settings or release, the saved ranges used to be thrown away, because an earlier listing may have skipped a key. For a key that it would not have skipped they
are still evidence. So the catalog keeps a source's former globs, and the ranges say how many there were. A large directory now saves its ranges too.
Trusting them for every key was simpler, but removing an `--exclude` would then have paged for all that it had hidden. Sources that an earlier release let nest keep the old way.
