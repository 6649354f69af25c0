# A listed URL was cut at its space

**Found by** a tester (a model).

**Showed.** `http://files.example.com/Invoice 2024.exe` in a column of URLs also alerted on `/Invoice`. 0.5.0 did the same.

**Cause.** What followed the space was taken for a remark, in silence.

**Fix.** A cell whose URL comes to a file's name only after the space is one URL. Any other URL with a path that words follow is cut as before. Both are reported, since a remark can end in a file's name too: a second tester lost the alerts of `/k drops payload.exe` while the first case was silent.

**Test.** `a_url_goes_on_to_the_name_of_its_file` and `what_is_ambiguous_is_named` in `lists/tests/stored_lists/formats.rs`.
