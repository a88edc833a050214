# Admission at the app's node

**Problem.** A node took in every write, and left it to wait at its keeper or on a link. Past capacity each then cost packets and processor time, and was refused late or ended uncertain.
Testers found three forms of it. Five nodes on one core, at twice their capacity, gave 10,000 `UNCERTAIN` answers a second. A bulk writer made a small one on its node wait 12 to 24 s. An import of 2 s stopped other sites for 15 to 27 s.

**Choice.** Credit says how fast a keeper may send. Admission carries that back to the socket, where a write costs least to hold or refuse.

1. A keeper gives each node an *allowance*: the bytes that are on their way, and about 20 ms more (`order/allowance.go`). With no full link, it is what the island saves in two quiet answer times and 60 ms.
2. The node shares that among its heavy connections, and stops parsing one that has its share (`server/admission.go`). Light ones never wait.
3. A connection whose input keeps piling up *outruns* its share. Its excess is refused with no packet sent, and such connections work in *shifts* (`server/outrun.go`).
4. A crowd of light connections is refused once the keeper reports an overload. Those refusals wait 50 ms, so an app that retries at once comes at most 20 times a second.
5. The node tells the keeper which writes can *yield*: short pipelines, streams and large values. They stay below the rate that makes a queue (`credit/pacer.go`), and go in small requests.

Parts 1, 2 and 4 and a first form of 3 were built before a restart of the machine, and their figures were lost. "First form" below is that code, measured again.

**Method.** Real processes under `atoll up`, on two cores of a machine with a load average of 100 to 200. Most figures are from one run. The *chain* is three sites of two nodes, with the host at one end, and 2% loss on both links.
An overload comes from two connections on each node, which never wait for answers, and is measured from its fifth second. The *line rate* is the link's, at the value's size and 70 bytes a write.

## Overload

The chain at 8 Mbit/s and 10 ms, with values of 300 bytes, at five times the line rate of 2,700 a second:

| | Saved a second | Refusals, p50 and p99, ms | A small writer's p99, ms |
|---|---|---|---|
| First form | 2,720 | 147; 1,928 | 299 |
| Now | **2,536** | 6; 249 | 208 |
| Now, with no shifts | 2,526 | 85; 270 | 202 |
| Now, with no bound on the allowance | 2,652 | 101; 230 | 168 |

So shorter queues and a tight allowance cost 7% of the rate. The last row surprised me: where all nodes are keepers and only a link is full, the keeper's own shedding does nearly as well.

| Link, round trip, value, load | Saved, of the line rate: first form; now | Median refusal, ms: first form; now |
|---|---|---|
| 1 Mbit/s, 20 ms, 100 B, 5× | not run; 88% | not run; 48 |
| 2 Mbit/s, 60 ms, 2 kB, 5× | 88%; **81%** | 164; 40 |
| 20 Mbit/s, 30 ms, 20 kB, 2× | 86%; 86% | 191; 44 |
| 4 Mbit/s, 300 ms, 300 B, 2× | 86%; 87% | 431; **361** |

- **Refusals were slow because replies keep their order.** Each waited for an admitted write ahead of it. With shifts, most refusals go to a connection that has none. When all could end a shift at once, ten connections at twice capacity used 84% of the allowance in a unit test; one at a time, 98%.
- **Connections did not stay recognised.** Only a write that was late at the node counted, and the keeper probably refused it first. That left a p99 of 2 s. An election's backlog also counted, so stalls are now taken off.
- **Two full links in a row both forgot their capacity,** since only one has a queue at a time. The feed then waited up to 390 ms. In the simulator, with that memory alone, a small writer's p99 went from 685 to 526 ms. Counting the path's queue too took it to 154 to 194 ms.
- **A site left the feed after a heal,** in two runs of three of `surge`. Nothing then slowed the host's own writers, so it could not return. A link is now not judged thin while it has room for twice the ordinary writes.
- **Retries.** 1,800 connections that retry at once, on 2 Mbit/s, saved 196 writes a second of a line rate of 234, beside 25,000 refusals. Without the pause it was 178, beside 50,000.

`surge` failed before, with median refusals of 136 and 149 ms. The [figures](../../docs/figures.md#overload-and-bulk-loads) have it now. It states a capacity of 3,000, though an overload has saved 3,200; the lowest run has 89% of that, with a merge on the same links.
The split leaves 0.05 to 0.095% of its writes uncertain, against a limit of 0.1%.

**Processors.** Five nodes on one core saved 52,000 to 89,000 pipelined writes a second, as the machine's other load changed. That is too unsteady to show 90% of capacity.

| Offered a second | Saved | Median refusal | Uncertain in 12 s |
|---|---|---|---|
| 150,000, with no credit or admission | 40,000 | 2,064 ms | 21,367 |
| 200,000, first form | 55,000 | 278 ms | 0 |
| 160,000, now | 40,000 and 50,000 | 13 and 10 ms | 0 |
| 400,000, now | 43,000 | 36 ms | 0 |

## Bulk work

The chain at 4 Mbit/s and 30 ms. A small writer at the far end has a p99 of about 80 ms. Beside it, on its node, an app sends pipelines of 500 values of 200 bytes.

| | Its p99, ms | Bulk writes a second |
|---|---|---|
| First form with some later tuning, on a cache, first 2 s included | 298 | 667 |
| Now, on a keeper; on a cache | 132; 118 | 746; 686 |
| Now, in the first 2 s | **254** | 808 |
| With requests of up to 32 KiB, and not a 32nd of the allowance | 354 | 457 |
| With no yielding | 467 | 957 |

A request of 32 KiB takes 64 ms on each of four hops. And a link with any queue stops sending repairs, so each lost packet then holds up everything. The pacer must therefore stay below the rate of the first queue, and not steer to a short one.

Beside `atoll import`, that p99 was 187 ms with the import at the host's site, and 435 ms on the writer's node, first 2 s included. After those 2 s it is now 123 to 137 ms, and **158 to 259 ms**. At 20 Mbit/s and 10 ms it goes from 38 to **140 ms**. No read was refused.

## Peak rates

`redis-benchmark -t set -d 100`, five nodes on four cores, with `--direct`. Thousands a second in three alternate runs, before credit and admission, and now. Other changes came between those too.

| | 50 connections | With pipelines of 64 | 4 with pipelines of 1,000 |
|---|---|---|---|
| Host | 5.8, 7.5, 8.8; 6.4, 7.2, 10.3 | 136, 144, 147; 150, 133, 148 | 138, 147, 137; 155, 119, 160 |
| Keeper | 3.9, 4.2, 5.3; 4.4, 4.2, 6.7 | 128, 123, 156; 128, 113, 179 | 126, 124, 146; 122, 102, 148 |
| Cache | 3.3, 3.7, 6.5; 3.8, 3.6, 4.8 | 79, 81, 104; 80, 82, 66 | 89, 85, 93; **80, 79, 62** |

Pipelines were about 15% slower while a client that gave no library's name got a stream's first window in every round. The cache's loss remained in a run with no bound on the allowance, and I did not find its cause.

## What failed

- **Shorter queues alone.** Counting all of a path's queue gave a median refusal of 84 ms, and cost 10% of the rate. On links of 30 ms it cost up to a fifth, so a round trip's worth is now left out.
- **Pacing all of a busy node's writes as large ones** changed little, with the earlier pacer.
- **Yielding whatever had arrived together.** A steady writer at 75% of its link fell behind once, and then waited 870 ms for good. It now waits 45 ms.
- **Yielding every pipeline.** One of 20,000 writes on 50 Mbit/s had 4% refused. Long ones now fill the link. That one takes 1.7 s, against **1.15 s** before credit and its slow start.

## Left

- The first 2 to 4 s of an overload look like a burst, so their refusals take up to 2.3 s, and a few small writes are refused too.
- A node's only outrunning connection has no one to share shifts with. Its refusals take as long as its writes.
- A writer that streams small writes without waiting does not yield. A large value holds each link for its own length.
- The pacer's floor of two thirds keeps imports fast, but is probably too high for repairs to return on short links.
