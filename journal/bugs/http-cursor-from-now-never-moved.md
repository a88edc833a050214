# An HTTP reader that started from `$` never got an entry

**Found by** two model-run testers of the clients.

**How it showed.** `GET /v1/keys/KEY?after=$` gave `$` as its cursor, and each request took that for a later end.

**Cause.** `followStream` echoed the cursor when it had no entry to give.

**Fix.** It reads the last entry, and gives that ID, or `0` if there is none. `+` on an empty stream had the same fault.

**Test.** `TestStreamsOverHTTP`, and the case `clients/http-follow-from-now-never-moves`.

**Cost.** None.
