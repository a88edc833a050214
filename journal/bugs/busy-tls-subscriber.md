# A busy subscriber's commands went unanswered over TLS

**Found by** a model-run tester, by reading the fix for [a subscriber with many patterns](busy-subscriber.md).

**How it showed.** A TLS subscriber that was far behind sent 20 `PING`s. In three runs, 2, 3 and 19 were answered in 20 s.

**Cause.** A read gives way to a wake, and a busy listener always has one. The first fix reads anyway if the kernel has input. But TLS takes several records from the kernel at once and hands on one, and the kernel knows nothing of the rest.

**Fix.** A read asks TLS first, woken or not (`internal/api/server/socket.go`). With nothing buffered, the read beneath it still gives way to the wake.

**Test.** `TestASubscriberThatIsFarBehindIsAnsweredWhatTLSHasBuffered` failed in 3 of 3 runs without the fix.

**Cost.** One call into TLS for each wake of a TLS connection that comes while it is running. It was not measured. Plain connections are unchanged.
