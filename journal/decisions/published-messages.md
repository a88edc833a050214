# A publisher asks the host who listens

**Problem.** Socket.IO and Node-RED need `PUBLISH`. A message should not cross a thin link to a site where nobody listens, and `PUBSUB NUMSUB` must count the whole island.

| Design | Why not, or why |
|---|---|
| Put messages in the feed | Every site gets, logs and syncs each one |
| Every node knows what each of its tree's neighbours wants | Each `SUBSCRIBE` goes to 400 nodes, and each cache holds the whole list. Its confirmation must wait for all of them, or a message sent just after it can be missed |
| Subscriptions go up to the host, and messages go by way of it | Two apps on one far site would send every message across their link |
| **Subscriptions go up. A publisher first sends only the channel's name, and learns the count and how far up the message must go** | One round trip for each `PUBLISH`, as for a write. A pipeline shares it. The question can be repeated safely, so `TRYAGAIN` is exact |

Only the last was built. The others lost by reasoning.

## Figures

`redis-benchmark -n 100000`, 50 connections, one `redis-cli` subscriber, five nodes on loopback, one run on a busy machine. Every message arrived.

| Messages a second | No pipeline | Pipelines of 32 |
|---|---|---|
| Valkey | 74,000 | 763,000 |
| Both apps on the host | 32,000 | 714,000 |
| On two caches | 18,000 | 493,000 |

That misses twice Valkey's rate. Each `PUBLISH` passes through the node's loop and wakes its connection again.

## What went wrong

- A `PUBLISH` behind an `EXEC` overtook the ones inside it. The comparison with Valkey found that. Questions now stop at a transaction that publishes.
- While a tree turns round, two nodes can each be the other's parent, and their counts would grow without end. A node leaves out of its report what its parent has told it.
- A model-run tester lost messages to a 1 s pause of the subscriber's node. In 18 pauses of 0.2 to 2.5 s, 9 lost some, and in each of those the node's link had gone down. That is a change of route, so the promise held. The subscriber is not always told `stale`, which speaks only of keys.
