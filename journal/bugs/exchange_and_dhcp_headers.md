# Exchange's and Windows DHCP's logs had no columns

**Found by** a tester of clients and their logs, a model.

**Showed.** A rule on `AnchorMailbox` or `Host Name` gave 0 alerts of 1, and DHCP's rows had their file's time.

**Cause.** Directives counted only from the first line, where Exchange writes its bare names. DHCP's legend ends in a line with commas,
which ended the search for a header.

**Fix.** A first line that only repeats `#Fields:` is passed over. So is a line of prose that has a blank line on both sides.

**Tests.** `exchanges_names_may_stand_above_its_directives` and `a_header_is_found_under_the_legend_of_windowss_dhcp_log` in
`records/tests/reading/product_logs.rs`.
