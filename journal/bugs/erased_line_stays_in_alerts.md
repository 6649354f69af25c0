# An erased line's text stays in alerts and exports

**Found by** a model; which one is not recorded.

**How it showed.** Its text is still there after the steps for erasing it.

**Cause.** A recorded alert may not change, and exports are out of Spoor's reach.

**Fix.** Only [expired alerts](expired_alerts_of_directories_stay.md) were mended. No attempt at the rest is recorded.

**Test.** None.
