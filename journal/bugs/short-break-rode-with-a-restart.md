# A node from a real split carried a short break's writes past the barrier

**Found by** a sweep (seed 311000327).

**How it showed.** In a storm of short breaks, two nodes opened an epoch and saved a write. A third, which had been down for 3 s, started beside them and fetched it. It then entered a far node's view alone.
That node took the write for the other side's, and served reads without it 6 s later.

**Cause.** Whatever a node from across a real split brings is exempt, whoever gave it that. The barrier knew that a rival had come back from a short break and left again, but only held its proofs for that.

**Fix.** While such a rival is away, and its epoch is not accounted for, nothing new becomes exempt (`fresh/records.go`).

**Test.** `TestANodeFromARealSplitCarriesNoShortBreaksWritesPastTheBarrier`, for an account and for an opening. Both fail without the fix. The seed passes with it.

**Cost.** A merge that begins in those 2 s has no exemption, so its keys are refused until they have come.

## When the carrier comes first

If the rival had never been seen, the carrier's records were still exempt. But the rival is back within 2 s, or else its split is real, and that is before its writes fall due.
So when a node returns from a short break with another epoch, the records that came in reach during that break lose their excuse. If it has restarted and has no epoch, those that it holds do (`fresh/excuse.go`).
They stay exempt, so no host waits for them. Their keys are refused until they have come.

`TestAShortBreaksWritesLoseTheirExcuseWhenItsNodesReturn` fails without that. It is a script of the barrier alone: no storm has shown the case.

**Not taken.** Ending the excuse whenever two nodes are missed at the start of a merge. In a large mesh under load that is common, and would refuse the merge's keys for no reason.
