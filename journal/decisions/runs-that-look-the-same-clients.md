# Runs that look the same: clients, watches and files

**Problem.** Ten known issues about clients had outlasted several fixes each, and most of those fixes harmed plain use. An issue may leave the list only if two runs give every node the same input and need different answers.

**Method.** Each table has what the nodes get, and what has happened outside them in each run. To refute one, name something that a node can observe and that differs, or an answer that suits both runs. The pairs were written by a model from the code and the cases. Only those with a case have been run.

**Rule.** Where the node must pick, it picks the answer that undoes no confirmed write, if it can see that there is one. It adds no guess.

A and B are connections from one address. Neither has used a token or an ID. A *proxy* ends TCP, so the segments, timestamps and acks that the node sees are made when the proxy passes the bytes on.

## 1. A write that a proxy holds, without its close

| Time | The nodes get | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | Nothing on A, which acks all that it is sent | The app sends `SET k 12`, and the proxy holds it | The first app is idle |
| 3 s | `SET k 11` on B, answered `OK` | The app has given up, and writes again | A second app writes |
| 4 s | `SET k 12` on A, which stays open and takes the reply | The proxy passes it on | The first app writes |
| 6 s | `GET k` | Should give 11 | Must give 12 |

It gives 12, which run 2 has had confirmed. Refusing the write fails run 2, and [was tried](../bugs/proxy-held-write.md). Keeping 11 as a conflict would do so for every overwrite by a pool's idle connection. A close that comes over 1 ms after the write changes nothing, since the write has started: in run 2 the app exits.

Cases: `sessions/proxy-held-write-replaces-later`, `sessions/proxy-held-write-replaces-other-nodes`, `sessions/held-long-pipeline-undoes-next`.

## 2. A write that is held with its close

| Time | The nodes get | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | Nothing on A | The app sends *first*, and the proxy holds it | The first app is idle |
| 0.1 s | *Second* on B, answered | The app has given up and closed, and writes again | A second app writes |
| 1.1 s | *First* and a close on A. A byte that is sent back resets it | The proxy passes both on | The first app writes, and exits |
| 2 s | A read | Should show *second* as the last write | Should show *first* as the last write |

| *First* | *Second* | Run 1 needs | Run 2 needs | Today |
|---|---|---|---|---|
| `SET k a` | `SET k b` | `b` | `a` | `b`, with `a` in the history |
| `MSET k a j a` | `DEL k` | No `k` | Both keys | Neither, with both values in the histories |
| `MSET k a j a` | `SET k b` | `b` | `a` | `a`, with `b` in the history |
| `ZADD q 1 job` | `ZPOPMIN q`, which takes `job` | No job | The job, which a worker has put back | It is there |
| `ZADD q 1 job` | `ZREMRANGEBYSCORE q 0 9` | No job | The job, which is new | It is there |
| `HSET h f a` | `DEL h` on another node, or by a script | No hash | The field | It is there |
| `MSET k a j a` | `GETDEL k` | No `k` | `a`, for the collector's next turn | `a` |
| A script that sets `h`'s field | `HDEL h f` | No field | The field | It is there |
| `RENAME draft k` | `SET draft next` | `k` has the old draft, and `draft` is `next` | `k` is `next`, and no `draft` | As run 2 |

*First* has no answer, so the guarantees allow both orders. Where a removal is undone, the other answer [lost most of a collector's counts and 30 of 500 jobs](../bugs/closed-write-undid-a-later-script.md) with no fault. [What is left out](closing-changes-nothing.md) is never silent.

Cases: `clients/closed-write-goes-before-earlier-writes` is run 2 of the first line, and `sessions/delayed-write-replaces-later` is its run 1. `sessions/closed-add-returns-after-a-removal` is run 1 of the `DEL` on another node. There the node knows that *first* came earlier, but the `DEL` is saved before the host has it. In run 2 that `DEL` is a worker's, which has just read all of the hash at its own keeper.

## 3. A write on a second connection, while the first is open

| Time | The nodes get | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | The start of a long pipeline of reads on A | Its end, `SET k old`, waits in the app's kernel | The first app has sent only the reads so far |
| 0.1 s | `SET k new` on B, answered `OK` | The same app sends it, without waiting for A | A second app sends it, and tells the first |
| 0.2 s | `SET k old` on A, answered `OK` | It leaves the kernel | The first app sends it |
| 1 s | `GET k` | The app expects `new` | Must give `old` |

It gives `old`. In run 1 the two writes overlap, so that is a legal order too.

### When the first write is already in the node

There the order of arrival suits both runs, and [the node keeps it](order-of-arrival.md) for the writes that it has parsed. For input that it has yet to parse, **this is a trade:** each write would wait behind its machine's imports.

## 4. A plain increment that is sent again

| Time | The nodes get | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | `INCR k` on A. It is saved. The node does not stall, and sends no packet twice | The app counts a bed | The app counts a bed |
| 0.1 s | A close on A, before the reply | A tunnel restarts | The task is cancelled |
| 0.2 s | `INCR k` on B, at this node or another | The library sends it again | Another task counts another bed |
| 1 s | `GET k` | Should give 1 | Must give 2 |

It gives 2, since two requests are two writes. If the first node is killed in place of the close, B's node gets the same in both runs. [Each open case of resends has its honest twin](doubt-only-after-a-fault.md#resends-that-now-count-twice).

## 5. A put under one ID in two islands

East has no units of a stock, and is cut off from West for an hour.

| Time | East gets | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | Nothing | The app sends the put to West, which saves it. The reply is lost, and West's apps take the 10 units | The app sends the put to West, and the request is lost |
| 5 s | `ATOLL.ONCE id ATOLL.PUT beds 10` | The app has moved | The app has moved |
| 6 s | `ATOLL.TAKE beds 10` | Must be refused | Must be given: 10 units were put, and none taken |

East gives them, and the merge lists run 1's overdraft. The resend has no token, so East cannot tell it from a first attempt. Holding back the units of every put that may be a second attempt would refuse run 2 until the heal, which may never come.

Case: `stocks/doubled-put-overspends-stock`.

## 6. A read on another node, with no token

Connection C to node 2 has been open for a minute. Node 2 is 150 ms from the host.

| Time | Node 2 gets | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | Nothing yet | The app saves `SET k 2` through node 1 | Another app of that machine does |
| 0.01 s | `GET k` on C | The same app reads, and needs 2 | The first app reads, and is owed an answer from the cache: 1 |

Node 2 answers 1. It also gets the same if nobody has written. **This is a trade.** Waiting for the host's next proof gives 2 in both runs, but every read would then cross to the host: the median went from 2.5 to 151 ms. A new connection's first read does wait.

Case: `sessions/open-connection-misses-own-write`.

## 7. A watch whose app has not read its values

The app is on another machine, or its library has taken all that was in its socket.

| Time | The node gets | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | An ack for 100 values, with an open window | The app works through them at once | It takes 100 ms for each |
| 1 s | A write of the last key. An ack for its new value | The app reads that | It is still at the tenth |
| 10 s | Nothing | The watch must go on | The app reads a value that was replaced 9 s before, and should have had `STALE` |

The watch goes on. Each value was fresh when it was sent, and sent bytes cannot be taken back. A window that closes does show a slow reader, but only once its socket is full of such values.

**Part of this could be told apart.** A node sees how much waits in the socket of an app on its own machine, and the open case had such an app. [That is fixed](../bugs/slow-reader-was-never-told.md). There the pair remains for values that are sent before the app has shown its pace: it is about to read them at once, or slowly.

## 8. A CSV file with no last line break

| The file's bytes | Run 1 | Run 2 |
|---|---|---|
| `key,value`, a line break, `water,12` | An editor has saved it so, as RFC 4180 allows. `water` must be 12 | A copy of `water,1250` was cut. The row must be refused |

The import saves 12, and a note names the key. **This is a trade.** Refusing the row is safe in both runs, but fails ordinary files. A file that is cut just after a line break looks whole under either rule. An export always ends its rows, and a quoted cell must be closed, so both are refused when cut.

## 9. A client that closes its sending side

This pair came after the second reading.

| Time | The node gets | Run 1 | Run 2 |
|---|---|---|---|
| 0 s | A connects | A proxy connects for an app, which sends `SET k old` | `slow-command \| nc -N` starts |
| 1 s | `SET k new` on B, answered `OK` | The app has given up and closed, and writes again | Another app writes |
| 2 s | `SET k old` and the end of the input on A, which takes the reply | The proxy passes both on | The command's output comes |
| 3 s | `GET k` | Should give `new` | Should give `old` |

The node answers A with `TRYAGAIN`, and lists `old` in the history. That undoes no confirmed write, and run 2 is told. Case: `sessions/proxy-brief-hold-replaces-next`, whose `--twin` is run 2.

With no proxy and no rest, a client on another machine has either closed or half-closed. The packets are the same until the node sends a byte. If the reply's first byte depends on the key, only an error's is safe to send.

## Second reading

A model that wrote none of these tried to tell each pair apart, on paper, from the tables and the manual. It ran no case.

| Pair | Verdict | What was tried |
|---|---|---|
| 1 | Stands | Round trips, timestamps and keepalives end at the proxy. So does a byte that is sent back. |
| 2 | Stands | The gap between the write and its close is as short in run 2. No line has an answer that suits both runs. |
| 3 | Stands while the first write is outside the node | A full window on A shows that more may wait, but not whether that is a write, or of which key. |
| 3, with the first write in the node | **Does not stand** | See below. |
| 4 | Stands | The bytes, the address and the timing can all be equal. |
| 5 | Stands for a client that marks nothing. **Does not stand for the Go client** | See below. |
| 6 | Stands, as a trade | Node 1 could hold its `OK` until every node has heard of the write. That moves the wait to each write. |
| 7 | Stands, but **not for a large burst to an app on the node's machine** | A far kernel's window need not shrink for 100 unread values, and the protocol has no ack by the app. Whether a watch ends once the window has closed was not checked. |
| 8 | Stands, as a trade | CSV has no length and no end mark. |

**A first write that is already in the node.** The node has its bytes before it has the second's, and can see that. It should start the second only once each earlier connection of that address has been parsed, and has started its writes of that key. That answer suits both runs, so this is no limit. The record breaks no guarantee, since the first write had no answer yet. [The wait has since been built](order-of-arrival.md), and was measured and rejected for input that is not parsed yet.

**A put that the Go client resends.** Both runs of pair 5 are second attempts. The client knows that, and its token brings East the doubt, so East can tell them from a first attempt. One answer then keeps the guarantees in both: `UNCERTAIN`, until East has heard from every node that may have run the ID. In run 2 that delays 10 units until the heal or a write-off, as a share that is out of reach does. A first attempt, which is nearly every put, would not wait. Giving the units breaks two promises in run 1: that a stock holds, and that no retry of that client takes effect twice. [That is fixed](../bugs/resent-put-was-spent-twice.md), for any client that carries its token.

**A large burst to an app on the node's machine.** The node sees that socket drain. It could send a little, and hold the rest until that has been read. A quick app then gets it all, and a slow one gets `STALE`. Only that first part would still age unseen. That [was built](../bugs/burst-aged-in-a-slow-readers-socket.md).
