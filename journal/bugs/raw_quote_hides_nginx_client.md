# A raw quote hides nginx's client

**Showed.** A path with `", client: 192.0.2.200, server: b` gave that address as `client_ip`.

**Cause.** Counting quotes told nginx's text from the client's, but nginx does not escape them.

**Fix.** The account of the request is the first that runs in nginx's form to the line's end. A path and a referrer can give the very same line, so no rule decides every case; there both addresses are values.

**Test.** `a_raw_quote_never_hides_nginxs_client`.
