# The first of two addresses is the client

**Showed.** `A - B - - [time]` gives `client_ip` A, where the second edition gave B. Where the client is logged by name, or ident is on, a user's name that holds an address and a dash gives `client_ip`.

**Cause.** The user may hold spaces, so the client is the first address before a lone dash.

**Fix.** One line cannot decide: the usual layout gives the very same line when client A calls itself `B - -`. But a name only
adds words, so the shortest request at the file's start shows the layout (`formats/web_client.rs`). Reading from the right let any
client choose its address, which was worse.

Where the file leaves two addresses, both are values of `client_ip`. So a client that writes every one of a file's first lines can
add an address, but not hide its own. If that log names its clients, or has idents, such a file is byte for byte one with a
host before each client, and is read so. Messages in CloudWatch's events come from many logs, and are each read alone.

**Test.** `both_addresses_are_clients_in_a_file_whose_lines_have_two`, `a_users_name_plants_no_client_where_that_is_named_or_has_an_ident`
and `a_host_before_the_client_is_not_the_client` in `records/tests/reading/look_alikes.rs`.
Open: `known_issue_user_name_plants_client`, whose bytes [another test needs read otherwise](host_taken_for_client.md).
