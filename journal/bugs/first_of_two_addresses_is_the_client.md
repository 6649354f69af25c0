# The first of two addresses is the client

**Showed.** `A - B - - [time]` gives `client_ip` A, where the second edition gave B. Where the client is logged by name, or ident is on, a user's name that holds an address and a dash gives `client_ip`.

**Cause.** The user may hold spaces, so the client is the first address before a lone dash.

**Fix.** None. The usual layout gives the very same line when client A calls itself `B - -`, and `name - B - user` is also a host's name before client B. Reading from the right let any client choose its address, which was worse.

**Test.** Open: `known_issue_first_of_two_addresses_is_the_client`, `known_issue_user_name_plants_client`.
