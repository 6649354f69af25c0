# Layers in `records`, and where old readings live

## The circle

Formats, decoding and the table of fields all imported each other, on the excuse that decoded text may be a record in turn. The real causes were smaller:
`decode` held both the decoders of text, which formats use, and the step that runs formats on values; and the table held four types that formats defined.
The first became `encodings`, below the formats, and the types moved down. A test now holds the imports to the table in `lib.rs`.

The order of imports is not that of the data. Framing comes first for a byte, but parses records to tell a page from an event, so it lies above the formats.

## Old readings

A search must read a block as the release did that indexed it. Parsers asked for an edition by its number in about 180 places, which said nothing of what differed.

| Option | |
|---|---|
| Convert at the upgrade | It means reading every log again: 48 days for a year on twelve machines, with no hunts meanwhile |
| Read old blocks with today's parser | Their terms, times and numbers of records no longer fit, so each old block must be scanned or may be missed |
| A frozen copy of the old reader | The main path is clean, but some 15,000 lines are there twice, and a crash must be mended in both |
| **Named changes** | The branches stay, but each says what it is about, and `edition.rs` alone says which release brought it |

Only the last was built. Whole routines that only old editions run went into three files named `older.rs`. Nothing could be deleted: each
old edition and each old format of resume points is a released index's, or what today's program writes for a part of one.
