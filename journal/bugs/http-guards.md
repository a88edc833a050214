# Profiles skipped the password, and a refused watch never came back

**Found by** a model-run tester of limits and guards (`test/cases/operating/guards.py`).

**How it showed.** With `--pprof` and a password, `/debug/pprof/goroutine` answered anyone, under any `Host`. The 257th watch got 503, after which a browser's `EventSource` never tries again.

**Cause.** The profiles were wrapped around the port's handler, outside its guard. The watch had one rule for errors once it had begun, and none for those before.

**Fix.** The profiles are routes like the rest. Every error of a watch goes through the one rule: only a bad request gets a status, and anything else an `interrupted` event. That also covers a node that is stopping or has too many connections to its app port.

**Tests.** `TestOnePasswordAndCertificateGuardBothPorts` and `TestWatchesPastTheLimitAreRefusedAndHoldUpNothing`.

**Left.** Past 1,024 connections the port still answers 503 before it looks at the request.
