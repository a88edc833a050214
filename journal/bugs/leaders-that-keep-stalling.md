# Leaders that kept stalling stopped a far site's writes for as long as that lasted

**Found by** a grid of stalls in the simulator. With stalls of 1 s and runs of 0.5 s, a camp 300 ms away saved nothing for 10.9 s.

**Causes, and fixes.**
- Each wake ended the host's epoch, and no run was long enough to open the next and serve the camp. Only runs of under 0.1 s made a node starved. Between long freezes it now needs the time of an election.
- A woken node answers its oldest probes first, so they passed for a path of 1 to 2 s, which earned a search of up to 9 s. The new link's round trip, timeout and cost were as wrong. The quickest answer now counts.
- After one pause, the route moved twice as the links opened, and each move cost a round trip for the first proof. That proof may now come from a former parent.

**Tests.** `TestLeadersThatStallAgainAndAgainGiveWay` and `TestTheQuickestAnswerOfAWokenPeerMeasuresTheLink`.

**What is left.** Of 120 runs with stalls of 1 to 2.8 s, on 20 to 500 ms, 5 waited 5.1 to 6.3 s. One pause of the leaders, 500 ms from the rest, waits over 5 s on 1 seed in 100. It was 12 before the last fix.

**Weighed and not done.** Electing in place of a meeting that will be too slow. That is a second host over a path that works.

**Cost.** Leaders with such stalls lose their office to a node that may be further away.
