# An op that wrote nothing ended an expired row

**Found by** reading the code.

**How it showed.** In a test, a failed `HINCRBYFLOAT` of an expired hash took that field out of the other side's renewal. So did the host's own correction of a repeated increment.

**Cause.** The host ended a hidden row before any op on it, but for a list of exceptions.

**Fix.** It takes that end back unless the op has written the row.

**Test.** `TestAnOpThatWritesNothingLeavesAnExpiredRow`.

**Cost.** None.
