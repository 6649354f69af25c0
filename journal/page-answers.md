# A page that says what its answer is of

A use of the page in Chromium, by a model, found thirteen ways to be misled or to lose work. They had four causes.

| Cause | Showed as | Now |
|---|---|---|
| What one request learnt was not told to the rest of the view | "Limited" although the histogram knew of unreadable files; a failed export erased the gaps; a sweep beside a query was in neither its export nor its link | Gaps belong to the answer, and every notice is drawn beside them. The histogram's count adds to them |
| A control or a bar did not say what it was made from | "Last day" above an answer for all time; counts of 15 minutes drawn one minute wide; a count cut short by the limit on scans | A change of range searches again or marks the answer. A count carries its own span, and one that was cut short is not drawn |
| Work lived only as long as its view | Exports and rule text vanished at a click | Exports run in a tray outside the views. Drafts are kept with the tab, with the versions that they were made from |
| A guess went unspoken | Hashes on one line ran as AND; a second rule with no ID replaced the first | An empty answer to such a line is swept too. Only a change of title alone keeps the ID unasked |

**One line of indicators.** Guessing "list" for it would have broken `10.1.2.3 evil.com`, an ordinary query. Sweeping it only when the query finds nothing costs one more request, and only then.

**The Alerts view** read every alert to show 200, since it sorted by the line's time and the node lists by the time of recording. Sorting only what is loaded was tried in an earlier release, and
[hid a critical alert](bugs/page_sorts_last_alerts_only.md). An index by time would need a new stored format. So the default is now the node's order, which reads 201 alerts, and the other orders still read all.

**An alert's version of its rule** cannot be opened, because earlier texts are not kept. Keeping them would grow the rule book, which every node loads whole. The editor says which version it shows.
