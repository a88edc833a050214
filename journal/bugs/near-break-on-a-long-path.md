# A break nearby, on a long path, excused a due write

**Found by** reading what [an earlier entry](long-path-hid-a-due-record.md) had left, and then scripted in the simulator.

**How it showed.** A satellite of 700 ms was down for 1.9 s. Before the next proof had crossed it, the camp lost the node with its dish. After the heal, the camp served without a write that had been due at that split.

**Cause.** A node allowed its view two round trips of its whole path to show a break. That holds only if the long link is the one that breaks. Here a LAN link did, and the view took 0.3 s.

**Fix.** The view already knows when a lost link last worked (`View.BrokeAt`). The break is now dated no sooner than that, and still no later than 0.5 s before the view showed it (`dueAtBreak` in `fresh/barrier.go`).

**Tests.** `TestAWriteThatNoProofHadNamedIsDueAfterASplitNearby` fails on 5 of 5 seeds of its 1.9 s case without the fix, and on 0 of 10 with it.
`TestTheLossOfASatelliteKeepsTheExcuseOfItsMerge` shows that a plain loss of the satellite keeps its exemption, which was why the earlier fix had stopped short.
My first script passed without the fix: the write crossed before the merged epoch opened. It needed a backlog ahead of it.

**Cost.** After such a split, the camp refuses reads until the merge has brought the other side's writes.

**Given up, on paper.** The other side's host could say which records were old, as it does for a node that has restarted. Its advert would list every node behind a long link, and a third island would void its word.
