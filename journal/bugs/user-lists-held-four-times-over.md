# A backtest held a list of `User` four times as often as before

Found by a tester of the fixes to routing, a model, on d07b17d. It was their regression.

**How it showed.** A backtest of 100,000 names took a node to 2.7 GB, and one of six regular expressions was refused.

**Cause.** Each value was copied for the creator and the target, alone and after the domain, and in `UserData` too.

**Fix.** One test tries a name alone and after its domain, and event 4688 is not sought in `UserData`. That leaves 10 copies, where there were 8 before the account was mapped.

**Test.** `a_backtest_holds_a_list_of_users_little_more_often_than_any_other`.
