# Go calls that waited for a connection ran past `RetryFor`

**Found by** a model-run tester of clients (`test/cases/clients/go-retryfor-overrun.py`).

**How it showed.** With a frozen node and a `RetryFor` of 4 s, 640 calls took up to 16 s.

**Cause.** The wait for one of `MaxConns` ended only with the context.

**Fix.** Every wait of a call ends with `RetryFor` (`await` in `client/stay.go`). A call that was never sent fails with `ErrUnreachable`.

**Test.** `TestTheWaitForAConnectionEndsWithRetryFor`.

**Cost.** On a healthy node too, a call now fails if others keep it waiting for all of `RetryFor`.
