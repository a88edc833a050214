# Other traffic's queue moved the host, and stopped every site

**Found by** [the audit of jams](../decisions/audit-of-jams.md), and left open after [a first attempt](../decisions/host-behind-a-thin-link.md#a-queue-that-other-traffic-fills).

**How it showed.** Other traffic kept 2 s of queue on the host's only link. The host moved to the larger side and back, and its own site saved nothing for 8 to 17 s. A queue of 0.7 s was enough for waits of 6 s.

**Causes.**
- The link took the queue for its own, and cut its rate to 3 kB/s. It learned better only by letting all its packets land, after about four times the queue's depth.
- Meanwhile the path was found thin, so the host moved. Each step of that election waited in the same queue.

**Fix.**
- Each packet notes how many of its link's bytes were in flight before it. If twice those, at a rate that the path has just carried, leave over 0.3 s of its wait unexplained, that part is others' (`link/retreat.go`).
- A path that has been found thin only behind a queue of over 0.3 s moves no host (`view/delayed.go`). Routes still go round it. That doubt ends once it is found thin with no queue, or after 20 s, but not while the round trip is over 1.4 s. The bid that says so needs level 2.

Longest time with no write, at the host's site and beyond, in seconds. Virtual time, one seed, 4 nodes and 6, 600 writes a second, a queue for 15 s:

| Queue | Before | The host stays | And the link allows for it |
|---|---|---|---|
| 0.7 s, from the host | 3.7; 2.7 | 0.4; 2.7 | 0.8; 1.0 |
| 1 s | 5.1; 9.0 | 0.4; 5.8 | 0.4; 3.3 |
| 1.4 s | 10.5; 14.1 | 0.4; 12.5 | 0.8; 2.4 |
| 2 s | 16.0; 8.5 | 0.4; 8.6 | 0.8; 9.9 |
| 2.8 s | 12.3; 16.6 | 0.4; 16.6 | 0.4; 12.9 |
| 1 s, towards the host | 5.3; 2.9 | 0.5; 3.8 | 0.8; 2.7 |
| 1.4 s | 10.3; 6.4 | 0.8; 7.4 | 0.8; 1.9 |
| 2 s | 6.2; 2.9 | 0.5; 7.9 | 0.8; 10.3 |
| 2.8 s | 7.4; 8.4 | 0.5; 16.8 | 0.8; 14.5 |

No answer replaces a refusal here: the same host orders the writes, and reads need the same proofs.

**Tests.** `TestOtherTrafficsQueueDoesNotStopTheHostsSite` and `TestWritesGoOnBehindASecondOfOtherTrafficsQueue`. On processes, `one-host/others-queue-unseats-host` stopped the host's site for 7.7 and 18.3 s, and now no site for over 1.6 s.

**What failed on the way.**
- "The path was found full" does not tell the two causes apart. While a queue grows, the path carries half of what is offered, and passes for full.
- A limit of 0.15 s for both directions together held the host behind a link that had really narrowed, for 8 s in place of 2.
- Allowing for a queue once, while it still grew, left the rest to the slow way. Packets that were already sent now count too.
- Moving the host after 20 s whatever the queue stopped its site for 9 s, and the other side for 20 to 35 s.

**Cost.** Four bytes of memory for a packet in flight. Behind a lasting queue of 2 s the far side stays out of service even if it is the larger. Before, the move sometimes served it, as in the table's eighth row.
If a link really narrows behind a deep buffer, the host moves only once that has drained: at 0.5 Mbit/s with 3 s, the far side waited 24 s, against 17.

**Still open.** From about 2 s of queue on, the far side saves little or nothing (`TestOpenASiteBehindADeepQueueSavesNothing`). Its proofs are then too old for a read, and from 2.3 s its answers too late for a write.
A site that is cut off fares better, since it may have its own host. Giving one to a site that still hears the other would make two hosts in a connected island.
Between those depths the tree also tries each link of the radio in turn, since only the one in use measures the queue. Each starts from nothing.
