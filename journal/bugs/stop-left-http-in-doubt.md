# A polite stop left HTTP writes uncertain, with no ID

**Found by** a model-run tester of clients, in about every third stop under load: `test/cases/operating/polite-stop-leaves-http-in-doubt`.

**Cause.** An HTTP request is two exchanges with the app port, a greeting and the write. A stop closed the connection between them, and the write was sent but never read.

**Fix.** A stop leaves a connection from inside the process to end with its request. The limit on the whole stop still holds.

**Test.** `TestAStopLetsAClientInsideTheProcessFinish`.
