# Lean leaves: what a cache and its keeper do for a read

## The problem

In `tidewater` 364 caches took 12.4 cores, and 3.9 of those were the protocol (`Node.Receive` and `Node.Step`). A cache wakes a few hundred times a second, and shares a core's 1 MiB
of cache with ten others. So each pass starts cold, and the cost is the memory that it touches. Allocation alone took 1.1 cores.

| Roofline, for 364 caches | Cores | How it is known |
|---|---|---|
| A bare leaf, with its sockets: no sessions, proofs or views | 6.5, or 4.5 on an 8 ms beat | Measured at full size |
| Sealing and opening their packets | 0.07 | Profile |
| About 100 cold lines for each of 330 packets a second, at 80 ns | 1.0 | Reasoned. It is the floor of this design's protocol |
| The protocol, before | 3.9 | Profile, one run |
| After the first four changes below, with the app port's new loop and the beat | 2.3 | Profile, one run |

The last two changes came after that profile. Whole caches still took 10 cores in it, against a goal of 7. Four were the kernel's.
On keepers, serving caches fell from 0.49 to 0.35 cores, without the store's part. **Their links stayed at 1.0:** that is spread thinly, and the largest parts are repairs (0.16) and AES (0.15).

## What each change gained

One site of 20 caches and 3 keepers on four cores, with `tidewater`'s LAN and rates for each node. Figures are milliseconds a second, from one profile each.
The machine was shared, and two runs of one build differ by up to a fifth. So the parts say more than the sums.

| Change | Its part, before; after | A cache's protocol |
|---|---|---|
| Before | | 13.7 |
| A state travels with its value in front (`record.Reading`), and is joined only if the keeper may lack something that was shown. Jobs and messages use their memory again. Lanes are worked out only at a change of source | `Receive` 8.0; 4.3. The keeper's protocol 160; 124 | 8.7 |
| A calm leaf takes proofs in short passes, and rests for up to 175 ms | Whole passes 2.2; 1.4 | 8.6 |
| Proofs and writes' answers wait for a read's answer. A resend on a LAN goes once. A link step skips idle links | Packets to a cache 207; 130, and from it 212; 204. A write's p50 47; 50 ms | 9.4, on a busier machine |
| Served states are appended, and indexed in thousands | 0.74; 0.38, with 60 caches | |
| A connection uses its fetches again | Answers' allocation 0.36; under 0.1, with 60 caches | |
| A calm leaf rests until its next deadline | Not measured alone | |

Three runs of each build in turn, with all other work of the round: a cache's protocol took 14.4, 15.2 and 15.6 before, and 8.4, 7.9 and 7.3 after.
Its reads then had a p50 of 11.0, 6.3 and 6.1 ms, and a p99 of 32, 26 and 18. Before, the p99 was 191 (beside a full-size run), 15 and 25.
One client on a cache, on a busy machine, before and after the first three changes: a read's p50 was 357, 414 and 430 µs, and then 394, 382 and 450. A write's was 5.4, 6.9 and 7.6 ms, and then 6.8, 7.1 and 6.8.

An idle leaf has 31 passes a second in the simulator, and had 48. A real one had 68 context switches, and 114 before. **The goal of a few is missed.** Ten are proofs, and five are other packets.
A leaf sleeps for at most 150 ms, since a gap of 300 ms between passes is how it finds a freeze.

While a site's keepers were paused, each cache tried every waiting write at every pass, which was a quarter of its protocol time. A long queue is now tried every few milliseconds (`role/cache/queue.go`). I did not profile that again.

## What failed, and wrong guesses

- **Bare acks and resends were not the waste.** They were 7% of a cache's packets, and most report a real loss. Between keepers the feed's packets are full (1,145 bytes), acks are 7% and resends 3%.
  The needless ones there are requests of 150 bytes on their way up, which a beat gathers.
- **No repairs between a cache and its keeper:** 6% fewer bytes, but a read's p99 went from 14-17 to 20 ms. They stay.
- **A cache's write waits up to 10 ms for its next read:** 15% fewer packets on the LAN, for 6 ms on a write's p50. Left out, since the answer's wait already costs 3. It is one argument in `Front.flush`.
- **A read's p99 on a busy machine is not loss.** With 60 caches on four cores it was 75 to 280 ms. In one such run the keeper ran for 0.40 s of each second, and waited for a core for 0.56.
- **The first queue lost jobs** that an answer started while it was being tried, and kept ended ones. The simulator's retries crashed on that.
- A keeper's position is taken when it sends, which can be after it read the key. So a cache skips the join only by the position in the message *before*.
- A cache's peak memory at full size went from 48 to 46 MiB, and the goal is 40. About 20 MiB of it is the program's file, which all nodes share. Caches with hundreds of MiB appear in runs that lose keepers, where some fetch a copy.

Earlier prototypes, on one site of 33 nodes, as changes in a cache's whole time:

| Prototype | Change |
|---|---|
| One 8 ms timer for everything; 4 ms | -28%, with reads in 13 ms; -9 to -22% |
| Skipping the election unless it is due | -9% |
| Remembering no served states; a heap margin of 1 MiB | 0 to -3%; +1 to -2% |
| A cache of values, by lease or invalidation | None. 13% of reads hit, but a pipeline has 7.5, so 2% avoid the wait |
| Pushing the 10,000 busiest keys | None, for 2.7 times the traffic |
