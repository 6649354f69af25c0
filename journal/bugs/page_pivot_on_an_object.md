# A pivot on an object found nothing

**Showed.** In the rows of `count by card`, where `card` is a JSON object, Include and Hunt everywhere gave "Complete, 0", and Exclude left out nothing.

**Cause.** The page offered `card="{...}"`, but an object has no whole value in a query.

**Fix.** An object is shown as text, with no pivot. Its members have theirs.

**Test.** `pivots.test.js`, "an object in a row offers no pivot, since it has no value to find".
