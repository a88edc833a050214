# One write in doubt kept taking a Go client to a dead address

**Found by** a model-run tester of clients (`test/cases/clients/go-doubt-starves-calls.py`).

**How it showed.** Beside a healthy node, about half of the new writes waited over 5 s.

**Cause.** `UNKNOWN` counted as a refusal, and moved the whole client. It spent milliseconds on the good node and 3 s on the silent one, for all of `RetryFor`. A read that no node could serve did the same.

**Fix.** A question, a read or a watch that its node cannot serve is tried on the others apart from the session (`scout` in `client/stay.go`). The client moves only to a node whose reply helps.

**Test.** `TestACallThatNoNodeServesTakesNoOtherAway`.

**Cost.** A refused read takes one more connection and round trip before it moves.

**Left.** A refused write still moves the client at once, since a write cannot be tried without effect. A read is no test for it: an island of caches refuses reads and takes writes.
