# A list in Windows-1252 gave a false all-clear

**Found by** a tester of clients, a model.

**Showed.** `Rechnung_März.exe`, as a spreadsheet saves it, was swept with a replacement character, and was counted 0 times.

**Fix.** `spoor sweep` reads a line that is not UTF-8 as Windows-1252, as indexing does, and says so.

**Not chosen.** Refusing the list. One stray byte in a feed's comment would then stop a sweep that works.

**Test.** `a_list_that_a_spreadsheet_saved_in_windows_1252_is_swept`.

**What failed.** That reading alone made Mac Roman's quotes, or Chinese text, letters of the domain beside them, as a second tester showed. Such lines are now also swept with those bytes replaced,
and finding nothing is partial. `a_list_in_another_code_page_finds_its_ascii_and_is_no_all_clear` shows both.
A third tester showed that the second reading spoilt a list in JSON, which now gets none.
