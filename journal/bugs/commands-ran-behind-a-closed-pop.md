# Commands ran behind a closed client's blocked pop (2.10)

**Found by** a model-run tester of public reports.

**Seen.** A worker had sent `BLPOP` and `LPOP`, and closed. The `LPOP` took a job for nobody.

**Cause.** A close ended the wait as a timeout does, and the queue went on.

**Fix.** It ends the connection, and refuses all that is queued behind. So it does for a blocked `XREAD`, and for a pop that is put back.

**Tests.** `TestNothingRunsBehindAClientThatClosesWhileBlocked` and `jobs/pop-behind-a-closed-blocked-pop-loses-job`.
