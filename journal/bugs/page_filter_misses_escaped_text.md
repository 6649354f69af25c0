# The alert filter missed escaped text, and ranges missed lines dated ahead

**Showed.** "No such alert" for a Windows path, `José` or a URL that alerts held. A backtest's default range left out lines dated ahead.

**Cause.** The filter compared with the raw JSON. Relative ranges ended at the browser's clock.

**Fix.** The filter also reads the line with up to three layers of its common escapes undone (`readings.js`). Relative ranges have no end,
in searches too.

**Test.** `alerts.test.js`, "the text filter finds what a line says once it is decoded" and "a backtest's range holds lines that are dated
ahead".
