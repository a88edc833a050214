# A node from a real split carried a short break's writes past the barrier

**Found by** a sweep (seed 311000327).

**How it showed.** In a storm of short breaks, two nodes opened an epoch and saved a write. A third, which had been down for 3 s, started beside them and fetched it. It then entered a far node's view alone.
That node took the write for the other side's, and served reads without it 6 s later.

**Cause.** Whatever a node from across a real split brings is exempt, whoever gave it that. The barrier knew that a rival had come back from a short break and left again, but only held its proofs for that.

**Fix.** While such a rival is away, and its epoch is not accounted for, nothing new becomes exempt (`fresh/records.go`).

**Test.** `TestANodeFromARealSplitCarriesNoShortBreaksWritesPastTheBarrier`, for an account and for an opening. Both fail without the fix. The seed passes with it.

**Cost.** A merge that begins in those 2 s has no exemption, so its keys are refused until they have come.

**Left.** If the rival has never been seen, the carrier's records are still exempt. That needs a second host within a short break, and a carrier that arrives before either of that epoch's nodes.
