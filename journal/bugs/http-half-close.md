# An HTTP client that closed its sending side got 503

**Found by** a model-run tester of clients (`test/cases/commands-run/http-half-close-refused.py`), in 33 to 40 of 40 requests.

**Cause.** net/http ends a request's context at the end of its input, and the handlers stopped there.

**Fix.** A request outlives its input by one command's time. That alone would let an abandoned write run after its client's next, as in [closed-write-runs-late.md](closed-write-runs-late.md). The context was no sure guard against that either: it ends on another goroutine, and a write could start first. So the app port now looks at the HTTP client's own socket as it starts a write, under the same lock and by the same rule (`server/callers.go`).

**Tests.** `TestAClientThatClosesItsSideAsItSendsIsServed`. `TestTheWriteOfAClientThatGaveUpDoesNotStart` and `TestAWriteThroughTheDoorStartsOnlyWhileItsCallerWaits` fail without the look at the socket.

**Cost.** One more `poll` for each HTTP write. A request whose client has left runs on for up to 3.5 s.

**Left.** Under TLS the closing alert hides how long a client waited, so a write is refused once its client has closed its side. A watch still ends with its client's input, or those who left would hold its 256 places until a heartbeat failed.
