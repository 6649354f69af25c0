# A limited token saw the alerts of a removed source that had had its source's name

Suspected by a tester, a model, and reproduced: remove `web`, add another folder as `web`, and a token made for it lists the old one's lines.

**Cause.** Alerts outlive their source, and were picked by its name alone.

**Fix.** For a limited token, a name means the source that has it now. Administrators and unlimited tokens still see all.

**Cost.** The catalog keeps nothing of a removed source, so one that is added again for the same folder is another too, and such a token no longer sees the earlier alerts.

**Two more ways.** Once no source had the name, the token saw the alerts of all that had had it. And it saw another source's counting alert that had counted a namesake's matches.
The commit that adds a source now notes, in a register for its name, its ID and the newest alert batch. The note outlasts the source. Earlier IDs are namesakes, and so is that name in the `counted_sources` of earlier batches.
Hiding every removed source's alerts was not chosen, since it takes a source's last alerts from a token that follows them.

**Earlier releases** noted nothing, so this fails closed. IDs are given in turn, so a source can have a namesake only if a lower ID is missing. Then all alerts so far may have counted one,
and a node notes that position when it starts. A name with neither a source nor a note shows nothing. Hiding all alerts from before the upgrade was not chosen, since an index that never lost a source has no namesakes.
Each name keeps a register of a few bytes for good.

**Tests.** `a_limited_token_sees_no_alerts_of_an_earlier_source_of_the_same_name`, `nor_does_it_once_the_later_source_is_removed_too`, `an_alert_that_counted_a_namesake_is_left_out_with_its_alerts`,
`alerts_that_an_earlier_release_may_have_had_from_a_namesake_are_left_out`.
