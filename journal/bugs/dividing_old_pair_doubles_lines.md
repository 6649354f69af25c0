# Dividing an old pair of sources gave lines twice

**Found by** the reviewer of known issues (a model).

**How it showed.** Until the outer source had let go of the inner one's files, answers over both had them twice, and were partial.

**Cause.** The exclusion at once ended the rule by which only one of the two answers.

**Fix.** Meanwhile the outer source cedes the inner one's folder to it. Answers stay partial, since the outer one may have more there.

**Test.** `no_line_is_given_twice_while_an_old_pair_of_sources_is_divided` in `search/tests/cluster/answers.rs`.
