# A column with a name in Windows-1252 could not be named

**Found by** a tester of the clients, a model.

**Showed.** `Größe=15` missed a table that Excel had saved.

**Cause.** Bytes of a header that are no UTF-8 became replacement characters.

**Fix.** A table's first header is decoded as values are. It is stored with each block, so older blocks keep their names until they are indexed again.

**Test.** `a_column_has_its_name_in_windows_1252`.
