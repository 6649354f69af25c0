# A rule's tags, its title and its file's name were copied for each item

**Found by** a tester of access, a model.

**Showed.** With a rule of 100,000 tags and 2,000 alerts, listing one alert took over 4 GB. So did a test of a rule with
a title of 4 MB, and a save of 60,000 documents in a file with a name of 100 KB.

**Fix.** The alerts of a section share one copy. Lists are sent in chunks of 64 KiB, where they were 256 items of any size.

**Test.** `a_rules_tags_and_title_are_not_copied_for_each_match`, `a_long_file_name_is_not_repeated_for_each_document`.

**Cost.** A test or a counting backtest shows the first 4 KiB of a title, and a save the last 512 bytes of a file's name.
