# A sweep lost the entries above a heading

**How it showed.** File names followed by `# Domains` were neither searched for nor reported.

**Cause.** Whatever came before the first header was thrown away as the title of a sheet.

**Fix.** Nothing that was read is thrown away. Only a first line of plain words, right above a header of several columns, is a title.

**Test.** `text_entries_survive_headings_and_other_tables` in `crates/query/tests/query/planted.rs`.
