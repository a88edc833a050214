# A lone node served reads for over 2 s, on answers that had waited out its freeze

**Found by** `TestChaos`, seed 781000140 at 856a668: a node served 2.16 s after both of its peers had paused.

**Cause.** A node serves until 2 s after it sent the last packet that a peer has acked. This one went on sending to its paused peers for a second.
They woke and acked those packets, but by then the node was paused itself. It woke cut off, read the acks and proofs from its socket, and counted from
the last of its packets. The values were not old, but it had not run together with a peer for over 2 s.

**Fix.** An answer to a packet from before the node's own stall counts only up to when that peer was last heard before the stall (`link/watch.go`).

**Not chosen.** To ignore all such answers. By reasoning, a node that stalls more often than its round trip would then never serve. That was not run.

**Test.** `TestAnswersThatWaitedOutAFreezeDoNotKeepALoneNodeServing` failed on 8 seeds of 8 without the fix, and passes on 20 of 20. The chaos seed passes at its commit with the fix.
A first script passed without the fix. It needed a short stall first, as the seed had, which makes the node's links outlast the silence.

**What is left.** By reading, a second stall in the middle of emptying the socket moves the bound up to the end of the first.

## The second stall, closed later

An answer that has waited out two stalls, by the socket's stamp, now counts only up to the last packet that came while the node ran. `TestAnswersThatWaitedOutTwoStallsShowNoLaterContact` fails without that. It costs nothing.

Dating the last packet by its stamp did not help, since it came after the node's own. Holding every answer to the stricter bound would stop a starved node for good, since all its packets come while it does not run. That was seen by reading.
