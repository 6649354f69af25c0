# A scheduled rule's row can alert twice if it does not show its line

**Found by** a tester (a model).

**How it showed.** A period is searched again after a rotation, a change of a list, or the end of a half-written line. A row of `| eval f=@file | fields user, f`, or of `| lookup ... | fields user, team`, then alerts again. So does a finished line under `sort`.

**Cause.** A row carries only its own columns, so it is known only by them.

**It stands.** Leaving out the columns that can change was tried, and [lost alerts](new_scheduled_row_is_taken_for_an_old_one.md). The search of a period should give each such row with its line. Until then, `@raw` among the fields ends all but the last case.

**Test.** `known_issue_a_row_is_known_by_its_line_whatever_its_columns`, which is expected to fail.
