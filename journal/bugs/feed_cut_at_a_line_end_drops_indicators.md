# A feed whose download was cut at a line's end loses up to half its indicators, with exit code 0

**Found by** a tester (a model).

**How it showed.** A watched feed's download breaks off at a line's end, after 55% of it. It is taken with exit code 0, and a hit of a dropped indicator never pages, even when the whole feed is back. Breaks "a watched list raises exactly one alert for each line and indicator". Control: a cut after 45% is refused, and the hit pages.

**Cause**, as far as it was traced by reading the code of 0.5.0: not traced.

**It stands.** No fix has been tried.

**Test.** `known_issue_feed_cut_at_a_line_end_drops_indicators`, which is expected to fail.
