# Three ordinary feeds lost indicators

**Found by** a tester (a model).

**Showed.** A column `DomainName` beside `Url`, observed data of STIX 2.0, and Tor's `ExitAddress` lines gave nothing. 0.5.0 read them.

**Cause.** Only the last word of a title in camel case was seen, observed data was not opened, and a label needed a colon.

**Fix.** Every word of a title counts, a word that names a kind is a label, and observed data gives its observables.

**Test.** `a_title_or_a_label_names_its_kind_in_any_of_its_words` and `observed_data_gives_its_observables` in `lists/tests/stored_lists/formats.rs`.
