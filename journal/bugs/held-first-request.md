# A connection's first request was held up, and replaced its app's next write

**Found by** a model-run tester of clients (`test/cases/sessions/held-first-request-replaces-later.py`).

**How it showed.** The network dropped out just after curl had connected. It timed out, and a second curl saved a later value. TCP then delivered the first request with its close, and it ran.

**Cause.** The handshake's last packet was lost with the request, so the node's kernel had the connection only after the second write. The node [looked for rivals](cancelled-write-ran-late.md) only from then.

**Fix.** A connection's silence starts with its handshake. The kernel gives that as its first round trip. If it had to send its own part again, it has no sure measure, and the node takes 2 minutes.

**Test.** `TestAFirstRequestThatWasHeldUpWithItsHandshakeDoesNotStart`, for both ports, and both kinds of handshake.

**Cost.** After a handshake of over 0.19 s, a first write waits up to 0.6 s for a close, as any write after a silence does. After a handshake that lost a packet, a client that closes its side as it sends gets `TRYAGAIN` if its machine wrote that key in the last 2 minutes.
