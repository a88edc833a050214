# A script's big numbers and verbatim strings came as plain strings

**How it showed.** A RESP3 client got `$` where Redis sends `(` or `=`.

**Cause.** The host wrote both as RESP2 has them, and the app's node relays what the host wrote.

**Fix.** The host writes the RESP3 types, and the node turns them into strings for RESP2.

**Test.** `TestBigNumbersAndVerbatimStringsKeepTheirTypes`. Its bytes follow the protocol's specification, and were not compared with a running Redis.
