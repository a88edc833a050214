# A stuck modem, a lossy radio and a rejoin by satellite

## A stuck modem stopped its node's other paths

A packet is charged to its socket until it leaves the machine. With a stock buffer, about 90 stuck packets left no room for the LAN.

When the buffer is full, sending now moves to a new socket on the same port. A filter keeps all arrivals on the first. A socket for each peer would have split every batch of sends, and forcing a larger buffer needs privileges.

**Test.** `TestAStuckPathHoldsUpNoOther`, with neighbours that never resolve. It needs a network namespace, and is skipped without one.

## A radio that lost in bursts was not left

A path was thin only once it carried less than the feed, and nothing was judged just after a gap. Long bursts are all gaps. With 30 to 50% loss, writes still waited 5 to 6 s after 5 s of it.

A path is now also thin if it loses over a fifth with no queue, and that has held up a message. Waits are then under 1 s. At `tidewater`'s load on 60 simulated nodes, with 30% loss in bursts of 40, the longest went from 1.9 to 0.6 s. I did not run that on 400 processes.

At first a starved node's bursts passed for such loss. Their least delay showed no queue, so the test now uses their longest.

A link that had slowed then sent too little to outweigh the packets from before the fade. One seed's writes waited 3.1 s, with the estimate just under a fifth. Loss since the wait began now counts by itself, after three bad rounds, and they wait 1.3 s.

**Test.** `TestTheFeedGoesRoundALinkThatLosesInBursts`.

## A rejoin by satellite sent everything three times

After 1.4 s of silence, eight links came back within 0.1 s. The route took each as it opened, and sent 70 kB of held writes each time. Their repairs took up to half of the path, and the link that mattered sent none, since it was full.

| Step, each with those above | Longest wait in 12 simulated runs |
|---|---|
| A full long path keeps 10% of repairs | 4.7 to 6.1 s |
| Tried and dropped: ask before sending again | 4.6 to 6.1 s, with more over 5 s |
| The link that was in the tree opens 250 ms before the others, which send fewer repairs | 4.5 to 5.0 s |
| Repairs thin out as soon as data waits | 4.4 to 4.7 s, and one of 5.2 |

On real processes it went from 5.6 s to 5.1, 4.8 and 4.8. That counts the silence, in which no write can be saved.

**Test.** `TestALinkOfAThinChainGivesWayToASatellite`.

## A returning island came in two pieces

A node passed on a round of news as one message for each neighbour that it came from. If the second was lost, a leaf saw a few nodes of the island for a moment. The new pacing showed that in 3 seeds of 400, and the old in none. All new members now go in the first message.
