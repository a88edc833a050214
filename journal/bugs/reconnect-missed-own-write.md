# A client that reconnected missed its own write

**Found by** a model-run tester with a record of all requests (`test/cases/sessions/reconnect-goes-back.py`). The manual admitted it.

**How it showed.** With no fault, a client wrote on one node, connected to another 100 ms away, and read the older value, 20 times of 20.

**Cause.** A session lives in its connection, and a new one with no token got whatever the lease of 2 s allowed.

**Fix.** All that such a client has written or seen was saved before it connected. So its first read waits until the node's source is fresh as of that moment (`internal/server/arrival.go`, `internal/cache/arrivals.go`).
All new connections share the next proof, and the requests of one HTTP connection share one wait. It ends 200 ms before the lease does, so that it costs no read that the lease allows.
[An earlier entry](returns-with-less.md) held that only a round trip for every read would do. That overlooked that a node knows when a connection was made.

**Tests.** `internal/cache/arrivals_test.go` and `TestOnlyTheFirstReadOfAConnectionWithNoTokenWaitsToCatchUp`.

**Cost.** That first read takes up to 100 ms and a round trip to the host, and up to 1.2 s in an election or on a site that lags. An app that connects for each read pays it each time, unless it brings a token.

**Failed on the way.** The wait ignored a short `--timeout`, as a model-run tester found (`test/cases/commands-run/first-read-outlasts-timeout.py`). It now takes at most half of that.

**Still open.**

- A connection that was open before the write, as in a pool over several nodes. In run 1 a client writes on node A, gets `OK`, and at once reads on its old connection to node B. In run 2 nobody writes, and another client sends the same read at the same moment.
  The write is saved before any packet about it reaches B, so B gets the same bytes at the same times. It can serve run 2 from its lease only by being wrong in run 1. One cure is a round trip for every read, which the 2 s exist to avoid.
  A model-run tester of apps tried to refute this, and found that it stands in general, but is not the only cure. The mesh could learn beforehand that one address has connections with no token to two nodes, and make only that machine's reads wait for a proof.
  That fails for an app that reaches one node by loopback, or has several addresses, and every read of such a machine would wait up to 100 ms and a round trip. It was not built.
- A first read that waits out the lease, since no proof comes. It is served as before. As that tester showed, this is a choice and no impossibility: the node knows that no proof came, and could say `STALE`. But every new connection would then lose the reads that its lease allows in an election.

## A first read with no proof, closed later

**Fix.** It waits for the proof or gets `STALE`. After 2 s the lease itself covers the moment of the connection. The three early exits are gone: after 1.2 s, after half of the timeout, and when the lease was about to end.

**Tests.** `TestAFirstReadWithNoProofIsRefused` and `TestANewConnectionWithNoProofWaitsOutTheLease` fail without it.

**Cost.** In an election, a new connection's first read waits for the new host.

**Failed on the way.** With a timeout of 500 ms and the host 600 ms away, 0 of 10 first reads were served with no fault (`first-read-outlasts-timeout`). No proof can come in time there, since a node cannot tell how a round trip divides. Such a node now takes both ways to be equal, and serves 10 of 10 in 0.43 s. On a path that is slower downwards it can still miss a write.

`sessions/short-timeout-misses-own-write` shows that, 10 times of 10, with 580 ms down and 20 up. Its control has 300 each way, and misses none. Shift the far site's clocks by 280 ms, and every node gets the same packets at the same readings in both. The read must be answered before a round trip is over, so no node can serve the one and refuse the other.

## An open connection: a trial, not kept

A trial build made every read with no token wait for a proof from after it came. That is what the rule for an address at two nodes comes to when all apps share an address, as in a drill or behind a proxy.

| One run each, on four cores | Without | With |
|---|---|---|
| `open-connection-misses-own-write` | Broken | 0 of 20 missed |
| The `demo` drill: a read at p50, p99 | 2.5 ms, 0.4 s | 151 ms, 1.9 s |
| Its refused reads | 0.01% | 0.97% |

Every promise of the drill held in both, and the first ran on busier cores. So the cure works, at that price. Nodes do not yet tell each other their clients' addresses, which would confine it to such apps. That part was not built. Where nodes share a machine it is this very trial. And it cannot be complete: an app that reaches two nodes from two addresses, as through NAT, sends what two apps would.
