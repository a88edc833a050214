# A stream was joined under a head that had expired

**Found by** random histories of three sites whose streams expire. 16 of 8,000 showed it.

**How it showed.** Site a joined its stream with b's. Then c's word came that a's had expired, with a new stream. The host never joined the rest, so its readers missed those entries until another write came.

**Cause.** A chore adds its rows to its own log's head. That one no longer counted, so each new join was hidden at once.

**Fix.** A chore takes the first head under which its rows count (`record/tended.go`).

**Test.** `TestAStreamIsJoinedAgainOnceItsJoinHasExpired` and `TestNoReaderMissesAnEntryOfAStreamThatExpires`, which now passes on all 8,000.

**Cost.** Such a chore works out the key's winner once more.
