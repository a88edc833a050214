# Four waits behind red tests

A revert shifted the simulator's timing, and four tests failed. Each had a cause of its own, which prints in a private build showed. No limit or seed was changed.

## A write waited for itself

For 4 ms a gateway's parent was a neighbour whose parent was the gateway. A write went there and came back. By then the source had changed, so it waited for its lane's write at the former source, which was itself. That took its whole 2.4 s.
The first guess, a stuck queue, was near. A write that is back after two or more further hops is now refused at once (`TestAWriteThatComesBackDoesNotWaitForItself`). The brief loop remains.

## A host waited out one split twice

A split came just after an opening, and took two records that the new host had yet to get. After 2 s it waived and forgot them, and called another epoch, since it could not continue their origin. That opening named them again, so it waited 2 s more, and writes took 5.1 s.
Not forgetting what an unproved epoch inherits mended that. It was taken back for a fix that leaves the barrier alone: the host seals such an epoch early.

## Testing a cramped path filled it

After a minute, links stop [sparing their path](../decisions/sparing-a-path.md), to test it. Searches became eager at the same moment, and sent 16 kB of pings in 2 s on 32 kbit/s. The capacity had just been forgotten too.

| Seeds 1 to 40, behind 3 s of queue | The far site's longest times with no reads, s |
|---|---|
| Before | 15.4, 3.85 |
| A: the capacity is kept through the test | 17.9, 2.9 |
| After a failed test, any long queue sets the capacity | 17.85, 3.65 |
| The test ends at half the queue | 8.0, 0.5 |
| B: searches and repeats stay few through the test | 3.1, 0.5 |
| A and B, as a trial | 1.25, 0.5 |
| A and B as chosen, with every other use of `cramped` extended too | 5.35, 1.0 |

Of 100 seeds, six had over the 3 s allowed, and **one still has**: seed 35, which I did not trace.

## The pacer cut for a queue that it had not made

A bulk writer behind a radio got 1,012 keys a second, of the 1,020 required. As the way up drained into the feed, the feed's pacer cut five times in 1.5 s, from 317 to 191 kB/s. Three cuts came while the link still carried about its old rate, and two took a gap in the supply for the link's rate.

| Seeds 1 to 12 | Mean keys a second | Seeds that fail |
|---|---|---|
| Before | 1,146 | 4 |
| A: cut from the higher of two ticks' rates | 1,151 | 1 |
| B: no cut while the link carries more than the rate | 1,123 | 3 |
| Later cuts are only 5% | 1,175 | 2 |
| C: the floor fades only at a cut | 1,186 | 0 |
| **A and B** | 1,231 | 0 |
| A, B and C | 1,317 | 1, not for its rate |

On seeds 13 to 30 the mean went from 1,126 to 1,205, and a small writer's mean p99 stayed at 207 ms. But **two of those fail, and one did before**, so the limit is still within the spread. It was not measured on real processes.

## In real time

- `atoll layout` began each node's line with a variable, so `exec` could not run it. It now uses `env`.
- With 16 library connections that offer 20 times the capacity in values of 8 KiB, three nodes saved 15,000 writes. The same load as a bulk load, which is slowed, saved 52,000 to 56,000. Clients and nodes shared six cores. That is not traced.
