# A wave of TLS clients unseated a small host

**Found by** a model-run tester of growth.

**How it showed.** 3,000 clients connected together to a host with two cores and a 4,096-bit RSA key. The host changed in every run.

**Cause.** Each signature takes 8 ms, and nothing limited how many ran at once. The node's loop waited behind thousands of them.

**Fix.** Half of a node's threads may sign at once, for both ports together (`node/signer.go`). The newest handshake goes first, since the oldest one's client is the most likely to have given up. One that has waited for 9 s fails.
The rest of a handshake is not limited: with an ECDSA key the same wave does no harm.

**Test.** `TestACrowdOfHandshakesSignsInTurnWithTheNewestFirst`, and the case `limits/tls-clients-that-return-together`.

**Cost.** All 3,000 were in after 25 s, against 22 s with the change of host. With an ECDSA key it takes 9 s. These are single runs.

**A wrong figure.** My first client used Python's asyncio, and with it nobody got in before the fix. But nobody did in the control either: the client was the limit.
