# A rule's ID could make all metrics invalid

**Found by** a tester of the operator's tools, a model.

**Showed.** A counting rule named `few logins of CORP\admin` gave a line that the text format does not allow. Prometheus drops such a scrape whole.

**Cause.** Labels were not escaped, since they had only been names of sources and destinations.

**Fix.** Every label is escaped.

**Test.** `a_label_stays_text` in `node/src/api/metrics.rs`.
