# Publishers stalled a node with many subscribers or patterns

**Found by** a model-run tester of heavy use (`test/cases/stress/many-subscribers-stall-their-node.py`, `patterns-stall-the-island.py`).

**How it showed.** Pipelines of `PUBLISH` to 5,000 subscribers, or past 10,000 patterns, stopped writes for 8 s and changed the host. All 5,000 subscribers were cut off, though they read all that they got.

**Cause.** The broker dealt with every message and question as it came, on the node's loop. Each met every pattern up to four times. Each subscriber then got a goroutine, and the loop waited behind thousands of those.

**Fix.**
- A `Step` of the broker has a budget of about 1 ms, and pays for each name that it tries and each subscription that it reaches. A search can stop and go on in the next. Peers and the node's own publishers take turns.
- A peer's message is confirmed only once it has been spread, so the link's window slows its publishers.
- A few couriers give subscribers their turns, one after another. The broker holds messages back while 16 MiB wait for their next round.
- A channel meets only the patterns whose fixed start it has.

**Tests.** `TestATurnDeliversToOnlySoMany`, `TestATurnTriesOnlySoManyNames`, `TestSubscribersThatAreBehindSlowTheirPublishers` and `TestAMessageStartsFewGoroutinesForItsManySubscribers`.

**Cost.** On three cores the longest wait for a write fell from 8.1 to 0.15 s and from 7.7 to 0.17 s. With one subscriber to each message, 12 s carried 2.6 million messages against 3.1 million before in one pair of runs, and 2.2 against 1.2 million in another. Publishers that outrun a node's subscribers wait, and get `TRYAGAIN` after 2.4 s. Four pipelines of 1,000 do so against 10,000 patterns that all start with `*`.

**Elsewhere.** The hub woke watchers, keyspace subscribers and blocked readers in the same way. With 5,000 subscribers to one busy key, the host changed and writes waited 4.7 s (`stress/many-keyspace-subscribers-change-the-host.py`). They now use the couriers too, and writes wait 0.25 s (`TestAChangeStartsFewGoroutinesForItsManySubscribers`).

**Tried.** The budget without the index of patterns kept the host, but 14 of 20 pipelines had refusals.
