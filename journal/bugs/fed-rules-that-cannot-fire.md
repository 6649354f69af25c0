# Some public rules were shown as fed, but could not fire

Found by a tester of the clients and connectors, a model, on 1f39d0f.

**How it showed.** Proxy rules that name a host in `c-uri`, or test `c-uri-extension`, missed on Zeek's `http`. `Level: 2` missed on Winlogbeat.

**Cause.** Zeek logs the host apart from the path, and Winlogbeat writes the level and the keywords in words.

**Fix.** `c-uri` is also held to the host and the path together, the extension is the path's end, and the numbers are mapped to the English words. A pattern that spells out the scheme still needs a request that has one.

**Tests.** `zeeks_request_has_a_proxys_whole_url_and_extension` and `winlogbeats_words_for_a_level_and_keywords_meet_their_numbers`.

**What failed.** The extension was at first a pattern on the path's end, so `null`, `exists`, `contains` and `re` were wrong, as a second tester showed. It is now a part that is cut from the URL.
