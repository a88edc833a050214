# A busy counter's claims filled the feed in a merge

**Problem.** `--random 302 --full` waited 13 to 15 s in each merge, with four or five cores idle. `tidewater` did not.

## How it showed

A profile of the keepers in that merge had 12.7% in `readShares`, which is not in a calm one, and twice the collector's usual share. The links carried up to 78 Mbit/s for a feed of about 24.

A roaming app's increment leaves a [claim](claims.md) on its counter for each node that it has lately left. In a split those cannot be dropped, so each busy counter gathers them, and a merge adds the two sides'. A record has its key's whole state. So an increment of 50 bytes took a kilobyte or more, on every link and in every keeper's log, and was decoded three times on each.
In a merge each keeper also sent that state up with each increment, since it named records that the host lacked.

The small copy has 72 nodes on 4 sites and 7 cores, with 20,000 writes a second. 8% of its clients roam, which gives about half the full size's moves. It splits for 20 s. One run each:

| | Longest wait at the heal, s | Never saved | Seconds stolen |
|---|---|---|---|
| With 1% roaming, and a split of 15 s | 2.1 | 689 | 9 |
| Before | 13.9 | 35,226 | 5 |
| With at most 8 claims, which is wrong, to test the cause | 4.2 | 976 | 10 |
| Now | 1.4 | 516 | 0 |

Before, four counters with 53 shares each took 0.8 to 1.0 MB of a feed of 2.3 to 2.8. Those that are never saved in the last two rows are the split's uncertain increments.

## The change

1. **A batch has a large counter's state once,** at its end. The increments' own records are empty. A batch is applied whole, so no copy can tell (`order/large_counters.go`).
2. **Increments of such a counter gather for up to 100 ms,** but only once those states take over about 160 kB a second. So a lone client that awaits each answer is not slowed. By arithmetic the first rule alone gains under half, since a counter gets about one increment a batch. Both give a fifth, and 50 ms would give a third.
3. **A request carries no state that its host has written.** That host had seen all that it replaced.
4. Shares are read into the coder's own memory.

I did not run the four apart.

## Not built

- **Claims that do not change with each increment,** and are sent once. That is the real cure, but a record would no longer be its key's whole state.
- **Fewer claims.** A move counts if it came under 10 s before the split. A write's life, the view's lag and a lease already add up to nearly 8.
- **Readings without shares.** A cache carries what it has shown to the host, so the claims could be lost.

## Left

A read of such a counter still decodes its shares, and sends them to its cache. A counter with 256 claims refuses a further roamer's increment until the merge.
