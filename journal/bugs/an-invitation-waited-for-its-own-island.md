# An invitation waited for its own island

**Seen.** In one of four three-way heals of `tidewater`, the last side to join had no host for 1.4 s, and its writes waited 4.05 s. The other heals took 0.3 to 0.6 s to open, and waited 1.8 to 2.2 s.

**Cause.** The host invited the third side 40 ms after it had merged the second. A node of the second side had yet to follow, so it answered for its old epoch. The host then waited for that epoch's host. But that node had joined the island, whose members do not answer an invitation. So the wait ran to its limit of 1 s, while the third side had sealed.

**Fix.** An invitation does not wait for the host of an epoch that the inviter's own opening has sealed. The call that follows waits as before.

**Test.** `TestAnInvitationDoesNotWaitForAHostThatHasJoinedTheIsland`. Forty staggered heals in the simulator did not show it, since no node there is that late.
