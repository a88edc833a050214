# A held scan listed hidden keys

**Found by** a model-run tester of users and guards (`test/cases/guards/held-scan-lists-hidden-keys.py`).

**How it showed.** A `SCAN` that waited for its node's first proof listed keys that its user had lost.

**Cause.** Its query was narrowed once, by the rights from before the wait. Likewise, nothing judged again a write's answer, a list of channels, a status or a carried file.

**Fix.** A listing whose user's keys change gets `STALE`. The others are judged again at their answer. A saved write cannot get `NOPERM`, so it gets `UNCERTAIN` if its answer would show a value. The loop now replaces the roster as the table changes, and not at the end of its pass, by when later data had come.

**Tests.** `TestNoHeldListingShowsAKeyThatIsHiddenMeanwhile` goes through the command table. `TestAHeldWriteShowsNoValueToAUserWhoHasLostIt`.

**Cost.** One resend of a listing.
