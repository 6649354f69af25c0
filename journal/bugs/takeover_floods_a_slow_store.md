# A takeover asks a slow store about ever more files

**Found by** a tester (a model).

**How it showed.** One run made 238,000 requests on 12,000 connections.

**Cause.** A discoverer began to look at 1,000 more inherited keys each second, whether or not the last looks had ended.

**Fix.** No further round begins while four looks are under way.

**Test.** `a_takeover_does_not_ask_a_store_that_hangs_about_ever_more_files`.
