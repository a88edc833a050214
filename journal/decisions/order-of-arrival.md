# A node starts a key's writes in the order in which it has parsed them

**Problem.** A write could wait in its node behind a read of its own pipeline, for a round trip to the host. A later write from another connection passed it. If the first client had closed, the guards guessed which was the app's last, and four kinds of pairs came out wrong (`sessions/waiting-write-is-overtaken`). No guarantee was broken, but Redis runs such a short pipeline at once. The [second reading](runs-that-look-the-same-clients.md#second-reading) showed that the order of arrival suits both runs, and needs no guess.

## Options

Two sites are 40 ms apart, on three cores. Eight connections of a far keeper each send pipelines of three times `SET`, `GET`, `SET`, on five shared keys. A light app sets the same keys. Each figure is the range of three runs of 4 s.

| Option | Pipelines | The light app's median |
|---|---|---|
| As before: a waiting write has no place | 152 to 160 | 50 to 52 ms |
| It keeps its place, and later writes of its keys wait | 92 to 96 | 352 to 365 ms |
| The same, and a pipeline that holds another up sends its reads to the host with its writes. **Chosen.** | 494 to 505 | 52 to 53 ms |

With no shared keys, all three make 152 to 160 pipelines. At 600 ms the medians were 616, 1,223 and 615 ms, in one run each, and nothing was refused.

I had expected the second option to be cheap, since a write waits only for another's start. But each pipeline's start waits for a round trip, so they formed one queue. Reads could already ride with the writes once a pipeline ran short of time. They now also do when somebody waits.

## The design

`server/waitlist.go` replaces the list of parked requests, which did this only for a write that waited for word of its client.

- A connection lists its unstarted writes by key before it leaves the line. With none, nothing is listed or looked up.
- The writes that it lists together are one round, and a request has writes of one round only. It waits only for earlier rounds, so there is no cycle.
- Increments do not wait for each other.
- A write behind a blocking read has no place, since that read may be waiting for the later write. Nor has one that lacks its rights or waits for its token.
- A write waits for half of the time that it has left. Without that limit, a pipeline whose reads are stuck keeps every other app of its machine from writing those keys.

## What is left is a trade

A node does not know the keys of input that it has yet to parse. That is input past the first 16 KiB of a burst for a moment, and input behind a full queue for as long as that lasts.

| Option | Result |
|---|---|
| A write waits for all earlier input of its machine, whatever its keys. [The patch](order-of-arrival.patch) | A write behind 46 kB of reads was passed in 0 of 20 tries, against 9. Behind 460 kB it was passed in 9 of 10 with either, probably since it was still in the app's kernel. Beside one import on other keys, a light app's median went from 65 to 75 ms, to 113 to 156 ms. Beside a heavy reader it went from 51 to 58 ms. The wait grows with the import's backlog, up to 2 s. |
| A second parser lists the keys of that input | Not built. A write would still wait while up to 32 MiB is parsed, and the list would take about as much memory again. |
| The write that was passed is refused | Not built. Long pipelines on shared keys, as from `redis-benchmark`, would get `TRYAGAIN` with no fault. |

None of them covers what is still in the app's kernel, so no app could rely on them. A node can see this input, so it [stays a known issue](second-reading-of-the-closed-rows.md#pairs-and-trades) (`TestOpenAWriteBehindALongPipelineIsOvertakenOnAnotherConnection`).

A write on another node cannot be held back. That is the last line of `sessions/closed-add-returns-after-a-removal`, and [pair 2](runs-that-look-the-same-clients.md#2-a-write-that-is-held-with-its-close).

## Tests

`waitlist_test.go`, and the case above, which failed in all four pairs before. Two tests of the guards made their overtaking with a short pipeline, which now keeps its order. They leave the first write unparsed instead, and demand the same: `TestADepartedClientsCommandThatComesLastKeepsWhatItReplaces` and `commands-run/closed-write-is-dropped-in-silence`.
