# A shown member aged as if it had lost

**Found by** reading the code.

**How it showed.** In a test, both sides wrote a member, and the later side's collection expired. The earlier write was then the value. Once `--history-age` had passed, the next increment or tidying dropped it.

**Cause.** The host applied the horizon to the whole row, where the shown write loses to the hidden one.

**Fix.** `Head.Unaged` applies it to the shown writes and to the hidden ones apart.

**Test.** `TestExpiryAndFreeingKeepWhatALaterMergeNeeds`.

**Cost.** None.
