# A few compare-and-sets set the longest wait

**Problem.** When `base` left `tidewater`, the longest wait was 4.6 to 4.9 s, about when the backlog had gone. [Earlier work](draining-a-backlog.md) concluded that only a faster drain could shorten it.
But in a real run the 1,000th slowest write took 3.5 to 3.6 s, and the slowest were compare-and-sets. The drill's report now lists their attempts (`slowest_writes`).

**How I knew.** On 400 simulated nodes with processor costs the wait was 3.61 s. The simulator's clients differed from real ones in two ways, and a throwaway patch removed each.

1. They always hurried the writes ahead of a retried read. The app port did so only if the connection's oldest command had waited 0.8 s, and the last was a write.
   A pool gives a retry to its least busy connection, whose old writes have just been refused. With the port's rule the simulator gave 4.42 to 4.49 s.
2. I gave them 64 connections a node. A limit of 20,000 files leaves a real drill 25. A first read then waits behind a lost write, and is refused before reads return.
   No write has failed, so nothing marks the next try as a retry. With 22 connections the simulator matched again.

## Changes

| Step, each on top of the last | Connections | Longest simulated wait, by seed, s | 400 processes, alternately |
|---|---|---|---|
| Before | 64 | 4.49, 4.47 | 4.83, 4.68 |
| A read hurries the writes ahead of it whenever its node has lately failed a held write | 64 | 3.77, 3.98 | |
| Such reads and all conditional writes rank a write's whole time ahead | 64 | 3.88, 3.67 | |
| 0.4 s of a backlog is on its way, not 0.75 | 64 | 3.44, 3.58 | 4.14, 4.02 |
| The same | 22 | 3.96 | |
| They rank one and a half times as far ahead, so they pass plain retries | 22 | 3.70 | |

The real runs were a cut of 17 s. Those before had 32 and 11 s stolen by other tenants, and those after 2 s each, which favours the change.

| Not kept | Longest wait, s |
|---|---|
| Half a write's time ahead, with flights of 0.75; 0.4; 0.2 s | 3.74, 3.84; 3.54, 3.69; 3.50, 3.53 |
| Twice as far ahead, on 22 connections | 3.71, with 1,117 writes over 3.5 s against 397 |
| A flight of 0.2 s, on 22 connections | 3.77 |
| Refusing held writes 0.1 s before their deadline, not 0.3 | 3.83, 3.96 against 3.78, 3.90, and 600 more uncertain |

## When a site's three keepers die

A cache held its writes back from the first dead keeper, and then sent them all to the second, and their retries to the third. Now a near keeper that follows a quiet one must ack first.
In `site-restart` on 16 simulated cores, uncertain answers fell from 8,245 and 8,924 to 2,319 and 2,371, and increments left in doubt from about 1,770 to 720.
The 100th slowest write went from 3.4 to 3.1 s. The slowest, all compare-and-sets, went from 3.52 and 3.55 s **up** to 3.72 and 3.59, before the last step above.

## Left

**The goal of 3 s is missed.** Reads return 2.9 to 3.1 s after the cut. And replies keep their order, so a retry waits for the seven or so younger writes on its connection, which together are most of the backlog.

- The wait of 2.5 s stays when host and standby die together. To their neighbours, two dead nodes look like two that are cut off and still saving. No other design was built.
- With 9 cores for its nodes, the simulated `site-restart` starved the site's new keepers, and waited over 5.4 s. That was not run again.
- The cache that lost its remote keeper [on real machines](real-machines.md) was not traced.
- Seed 2 of `TestThinLinksThatComeAndGoAmongOtherFaults` waited 5.4 s after the fourth row, and passes with all changes. I did not trace it.
  Of ten other seeds, two fail with the old order of a backlog and none with the new, so that test is near its limit in either.
