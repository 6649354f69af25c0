# Reading a query blocked the node

**How it showed.** A few searches of 250 KB left the node answering nothing for minutes.

**Cause.** Queries were parsed on the threads that serve. To ignore case, the regex library visits every character of every class, and its own limits
do not cover that. Terms such as `f=/[` also each looked to the end of the query.

**Fix.** What the classes will cost is reckoned from the syntax tree first, and counts towards the 32 MiB. Looking ahead has a budget. Long queries,
regular expressions and lists are read on other threads, a few at a time and fairly by principal.

**Test.** `crates/query/tests/query/costly.rs`, and `regular_expressions_are_not_compiled_on_the_thread_that_serves` in
`crates/search/tests/cluster/bounds.rs`.
