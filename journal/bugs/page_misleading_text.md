# Text was turned around, and hits were not highlighted

**Showed.** `invoice<U+202E>fdp.exe` was shown as a PDF. An address after `\n`, `\t` or `%2F` was not highlighted.

**Cause.** Controls were kept from moving their neighbours, but not their own text. Highlighting read only the line as written.

**Fix.** Wherever the page shows text, such a character is boxed in and shown by its number, and is still there when copied. Highlighting
also reads the line with its common escapes undone, and maps the places back.

**Test.** The last two tests of `lines.test.js`.
