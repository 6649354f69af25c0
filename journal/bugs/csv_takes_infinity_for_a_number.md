# CSV leaves `-inf` and `+nan` for a spreadsheet to compute

**Found by** a tester (a model), by reading.

**How it showed.** Those cells had no leading `'`.

**Cause.** Rust reads them as numbers, and a spreadsheet as formulas.

**Fix.** Only a finite number goes unguarded. A cell such as `a;=1+1` stays as it is: it is a formula only to a spreadsheet that splits the file at semicolons, and no quote could guard it without changing the value.

**Test.** `csv_cells_are_never_formulas` in `cli/src/output/printer.rs`.
