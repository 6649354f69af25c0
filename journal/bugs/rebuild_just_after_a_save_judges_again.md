# A rebuild just after a save judged closed windows again

**Found by** the widened model of saves, at seed 2773.

**Showed.** A window of six lines closed with no alert. The rule's range was then widened, the windows were lost at once, and the old window alerted.

**Cause.** Which batches had had their verdicts was noted only in the first round under the new rules.

**Fix.** The last round under the old ones notes it, in the commit that passes the save.

**Test.** `so_they_are_in_the_stories_that_once_went_wrong`.

**Cost.** One pass over the groups of the rules that wait, at each save.
