# Rules missed Windows' UserData

**Showed.** A rule on an RDP logon's user fired on a flat export, but not on Winlogbeat's or evtx_dump's JSON.

**Cause.** `UserData` holds one element that each provider names, and only a short list of names was known.

**Fix.** The path `Event.UserData.*.NAME` goes into that element whatever it is called. Every channel but Sysmon's and
PowerShell's looks there.

**Test.** `user_data_is_read_in_every_channel_whatever_its_element_is_called` in `rules/tests/rules/misses.rs`.
