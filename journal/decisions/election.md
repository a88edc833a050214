# Calls and openings travel in adverts

**Problem.** A new host must seal the earlier epochs of its island and learn what they saved, with no
vote and no arbiter, while views are still changing.

**Options.**

1. Routed seal messages to each host and standby, with resends, and every node's epoch in its advert.
   Each epoch change would then flood 400 adverts.
2. The candidate puts its call, and later its opening, in its own advert. Flooding is already reliable,
   takes the fastest path and reaches late joiners. Only hosts and standbys advertise an epoch. Members
   answer with one small report up the tree, and only if their own view elects the caller.

I built only the second; the first was ruled out on paper. A failover is one flood, one report and one
more flood. In the baseline drills a merge stops writes for about 0.3 s, and a crash for the time to
notice it plus about as much.

**Standing has five steps, not a ready flag.** The design made a node ready once per boot. A top node
that returns from ten minutes alone would then be elected at once, and writes would wait while it caught
up. So readiness lapses after 3.5 s without a proof, or on being alone. That made a lone survivor rank
below a host that returns with an old disk, so *lapsed* sits between *ready* and *joined*.

**What the simulator found.**

- Seed 16102: two nodes left a hold-down 40 ms apart. The lesser opened an epoch and saved writes; the
  greater called, took that epoch for another island's, did not wait for its writes, and forked a counter
  in a settled island. A report now says which epochs its epoch had sealed, and names any other call that
  it has answered. The caller waits for that rival too.
- Waiting for every host and standby in view was too patient. A dead standby stays in the view until its
  slowest link times out, which over a satellite is seconds: killing it cost 4.6 s in a backcountry drill
  (on an overloaded machine). Once either node has sealed an epoch, the other gets 100 to 300 ms.
- Seeds 1651 and 5565: a peer that woke from a pause acked dozens of held pings, the link's round-trip
  estimate grew to seconds, and its next failure took over 5 s to notice. The estimate is now capped.

**Left as it is.** A merge stops the larger island's writes too, for the round trip to the other's
standby. Keeping them going would need a second kind of transition.
