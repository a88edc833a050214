# With TLS, one connection too many ended the node

**Found by** a model-run tester of clients (`test/cases/clients/tls-node-crashes-at-connection-limit.py`).

**How it showed.** The first connection past `--max-connections` made the node panic. It needed no password and no handshake.

**Cause.** The refusal was written to a TLS tunnel that had no socket yet.

**Fix.** Such a connection gets a handshake of its own, and then the refusal. Sixteen may wait for that, and any more are just closed.

**Test.** `TestAConnectionPastTheLimitIsRefusedInsideTLS`.

**Cost.** Up to sixteen handshakes past the limit.
