# A verdict on every window

**Problem.** Three kinds of window got no verdict or a wrong one: one larger than the memory, a live one with lines that were indexed
before its rule was saved, and one with a new line that equals a removed source's. In each, counting judged on what it happened to hold.

Only the chosen options were built. The others were rejected by reasoning.

## Windows larger than the memory

| Option | Verdict |
|---|---|
| A sum in each page's table of contents, as counts had | It leaves open every window whose ends cut a piece, and a spilled flood is all such pieces. Nothing for distinct values or percentiles |
| Let the kernel page the group, through a mapped file | No change to judging, but an unsafe allocator, a limit that is only moved to the disk, and no test with small limits would mean anything |
| Sort the group on the store, and slide two cursors over it | Writes the window again for each late match, and one instant can hold more matches than the memory |
| **Scan the pages, and keep sums and witnesses** | Chosen |

A verdict asks little of single matches: the first and the last of each *sort* (live or not, source, under an alert or not) say where the
window starts, whose it is and what it shows. So a scan keeps those, and a gauge of the measure. The ordinary judge runs on the witnesses,
and there is no second definition of an alert. What needs all values takes the smallest that fit, and scans again.

A sliding window goes in strides. All windows of a stride share a core, so only the two edges are held. If one instant is too large, the
stride is that instant and all is core. A sequence needs the nearest next step after each witness, and so one scan for each step.

Two matches can be one line, if two inputs matched it. They must meet, so such a rule reads the pages once for each share of the record
numbers that fits. A source that was added again at first used the same shares, and a line that came back under another number counted twice.
No one key brings together all five ways in which two readings are alike. So each has its own scans, and the old matches are dropped from the pages.

**Cost.** With a window of k times the memory, a waiting count reads it 3 times and writes it once; distinct values and percentiles read it
up to 4k times. A late match in a threshold takes up to about 5k strides of two scans each. Shares multiply these by 2k. That is a backlog,
and it shows as one. A flood that has alerted is not scanned.

**Test.** The model now runs all 18 rules with room for as few as two matches, and excuses nothing. It ran five, and stopped at `too_large`.
Seed 1007 showed a wrong guess: trying both kinds in each stride saves scans, but raises a historical alert that the next stride's live one would have muted.
Seed 1735 showed that a stored refund must be rewritten once a match follows it. Seed 2666 found an older fault: putting off the later half of
a file's matches, to make the rest fit, left a refund out of a sum and raised a false alert. Strides that double have replaced that.

## Lines from before the rule

| Option | Verdict |
|---|---|
| Withhold every live window that overlaps such lines' times | The catalog knows only each source's first and last time. One line of 2099, or any source of an earlier release, would stop a rule for good |
| Withhold those that began before the save | Holds back true alerts of every group, for as long as the slowest source lags. Misses lines of a source whose zone is set wrong |
| Order a reindex of the window | Little code, and exact. But a log line's date would then start work and retrieval fees of any size |
| **Search, just before the alert** | Chosen |

The search cannot leave out what the rule has seen, so lines are paired one for one by source, time and text each time the window is judged.
That also covers a later reindex. It takes in all time from the present on, where there is next to nothing, so that a rule searches only in its
first minutes and for late files. A rebuild forgets the searches, and repeats one only before an alert.

### Findings

The index has no findings. A rule that reads them first withheld its verdicts near older lines, for all groups, and surveyed the future once
to learn where those lay. A line that landed between the save and the survey was taken for an older one, and its alert was missed.

| Option | Verdict |
|---|---|
| Tell older lines by the commit that indexed them | Mends the survey alone: true verdicts near older lines stay withheld. A search's rows carry no commit, and a file that grew has several |
| Give the lines to the real inner rule | Its mutes would pair the findings for nothing. But an older inner rule has already muted the findings that the new reader lacks, and other readers would get new ones |
| **Run the inner rules on the search's lines, in windows of their own** | Chosen. They spill like any others. What reaches the rule is paired with what it has, so no line need be known as older |

The margins of a search may cut a burst, so their findings are dropped. Slices of a long burst would each start its findings anew, so the whole window
is searched even if part was before. Findings ahead depend on lines to come, so the look ahead only learns where there are none, and a mistake costs a search.

### Sums

A sliding sum puts off a window that is met at a time of older lines, and tries it again after the search. Searching for the negative values alone
is cheaper, and wrong: an older 50 and -50 would lower the sum and miss an alert. A sum does not wait for files, so a search can be too early for
one that was being indexed during the save. Until those are done, a search serves one round.

**Cost.** A new sum's first alerts wait for a search even if it never sees a negative value, and are withheld, visibly, while that fails.

### Pairing

Four faults were suspected from the code, and tests showed all four. In each, a line or finding did not meet its twin, or met a false one.

| Fault | Rejected | Chosen |
|---|---|---|
| A line equal to a found one, and indexed later, was taken for it | Pair by file and number: a rotation and a reindex would double a line | A new match at a time of found lines has that time searched again. Of equal lines, the latest search's count |
| A found line counted beside its new reading, after its source was added again | Drop what was found in a removed source: if its file is gone, `< 3` alerts falsely | That second search's lines retire the first one's, as recorded matches do |
| A burst had its own finding in one window, and the searched one in the window before | Keep the rule's own, which saw only part of the burst | The rule's own moves to the searched one's time |
| A scan added packed payments to the same ones as found | | Both are shared out by instant. Three first tests passed on the old logic: the window must be too large before the search, or the packed ones come back into memory |

**Cost.** A late file or a reindex at times that a search found lines at costs up to 16 narrow searches a round.

## A new line that equals a removed source's

A file that lands again and a new event with the same time and text look alike. The default was the side that misses the alert. It now follows
the rule for files that change: equal lines are one on evidence, or under `--overwrites merge`.

Demanding the same file name was the first idea. It would double every rotated log when `/var/log` is added again, and page for each. So two
shared lines are evidence, and so is the same number, past the first, in a file that was already there.
