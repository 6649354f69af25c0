# One odd line made a list of JSON lines lose its entries

**Found by** a tester of the clients, a model.

**Showed.** Under a `# banner`, with a cut last line or after `cat` of two files with byte-order marks, a sweep kept JSON's escapes in URLs and dropped text entries. It exited with 1.

**Cause.** A list that did not parse as a whole was read as free text.

**Fix.** Each line that is a document or a string is read as JSON, also with a last comma or Python's quotes (`sweep/json_lines.rs`). A line that only starts as a document is reported.

**Cost.** A list with such a broken line exits with 3.

**Tests.** The first two in `query/tests/query/list_shapes.rs`.
