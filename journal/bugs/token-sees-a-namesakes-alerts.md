# A limited token saw the alerts of a removed source that had had its source's name

Suspected by a tester, a model, and reproduced: remove `web`, add another folder as `web`, and a token made for it lists the old one's lines.

**Cause.** Alerts outlive their source, and were picked by its name alone.

**Fix.** For a limited token, a name means the source that has it now. Administrators and unlimited tokens still see all.

**Cost.** The catalog keeps nothing of a removed source, so one that is added again for the same folder is another too, and such a token no longer sees the earlier alerts.

**Still open.** Tokens and `counted_sources` hold names, not IDs. So once no source has the name, the token sees the alerts of all that have had it (`known_issue_removed_namesakes_share_their_alerts`),
and an alert of another of its sources may have counted a namesake's matches. Hiding every removed source's alerts would close the first, but would take a source's last alerts from a token that follows them.

**Test.** `a_limited_token_sees_no_alerts_of_an_earlier_source_of_the_same_name`.
