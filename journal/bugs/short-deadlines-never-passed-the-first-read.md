# A new Go client with short deadlines was never served a read

**Found by** a model-run tester of the fixes to clients (`test/cases/clients/go-short-deadlines-never-read`). It came with the fix that makes an empty token wait like none.

**How it showed.** With no fault, 600 ms from the host and with deadlines of 500 ms, none of 20 reads was served.

**Cause.** A session's first read waits for the host. A cancelled read closes its connection, so the token stayed empty, and the next read waited anew.

**Fix.** The read that the client makes in the background after a stopped call now gives a session its first token.

**Test.** `TestCallsWithShortDeadlinesGetPastTheFirstRead`, which fails without the fix.

**Cost.** Such a client loses the calls of its first round trip or two.
