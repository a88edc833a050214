# A silence ended though nobody had heard the silent nodes

**Found by** seed 530006535 of [a sweep](sweeps-of-0.4.md), as a read 2.38 s old. It replays at 5afd784.

**Cause.** Links of 1 Mbit/s were full of adverts, so acks crossed them while adverts and asks waited for seconds. Host `f-2` still had 32 to 38 members in its view, and 23 of them had another host.
Its proofs first told of a silence, rightly. That fell from 2.4 s to 0 when a relay's last ask was 1.3 s old, and later from 4.0 s to 0. A child whose link acked and who did not ask counted as having heard all below it.

**Fix.** The nodes below a child are silent from 1 s after it sent its last ask, or from the time that this ask gave. A new child takes over the present silence until it has asked (`island/fresh/silence.go`).

**A wrong guess.** That the opening should have waited for the late members. It had the standby's seal, and may go on. Only its proofs were wrong.

**Given up, on paper.** Counting from the ask itself is exact. But asks are 0.5 s apart on each hop, so four hops would use up a lease. A child asks at once when a silence begins, so the second only matters if that ask is held up.

**Tests.** `fresh/overdue_word_test.go`, a script of three relays. The simulator cannot hold back one kind of message, so it has no script for this. The seed passes at its commit with the fix switched on at 84.5 s.

**Cost.** If a relay's asks are held up for 3 s while its link works, the whole island refuses reads. Before, only the nodes below it did.
