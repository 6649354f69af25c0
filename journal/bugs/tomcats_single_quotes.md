# Tomcat's single quotes moved a W3C log's columns

Found by a tester of the clients and connectors, a model.

**How it showed.** `'Mozilla/5.0 (Windows NT)'` filled three columns, so `sc-status` was `(Windows`.

**Cause.** Only double quotes joined words.

**Fix.** After `#Software: Apache Tomcat`, a column such as `cs(User-Agent)` may stand in single quotes, if the line then fits the header. IIS quotes nothing, and Tomcat does not quote a query, so a client's quote there still joins nothing. Doubled quotes inside a value stay doubled.

**Test.** `tomcats_values_in_single_quotes_move_no_column`.

**Open.** `known_issue_tomcats_inner_quotes_stay_doubled`. Undoubling them was tried and taken back: prefilters rely on `a'b` in a value standing so in the line, and would have hidden it. Mending that means cutting every query's text at apostrophes.
