# A destination's password showed in the status

**Showed.** A receiver that repeated the `Authorization` header in its error put the Base64 of the URL's password in
`last_error`.

**Cause.** The words to hide came from the URL as written, and the client makes the header later.

**Fix.** They also come from the header that is sent, and from the URL with its escapes done and undone.

**Test.** `a_password_is_hidden_in_the_form_in_which_it_was_sent` in `alerts/tests/alerts/http.rs`.
