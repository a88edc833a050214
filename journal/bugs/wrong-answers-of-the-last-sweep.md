# Five wrong answers of the last sweep

**Found by** sweeps of new seeds, too late to be traced. None lost a write, and none was tried on real processes. Whether the last fixes caused them is not known.

| Seed | Faults | Wrong answer |
|---|---|---|
| 411800587 | Both leaders' disks hang for 1.3 s, and the standby is cut off in that time | Increments that the old host synced late are answered, though the next host had counted without them |
| 411801464 | Three breaks and two crashes in 1.2 s | A keeper would read without a write of 4 s before, which a node of its island has |
| 411801690 | A path flaps for 5 s, and is given up | A keeper would read without a write of 9 s before, 2 s after its holders are back |
| 412000189 | All four nodes restart several times, beside link faults | A keeper would read without a write of 10 s before |
| 412101498 | A break, in which the other side saves a write after 1.25 s | A keeper would read without it 2 s later |

**Since traced.** The last four are in [short key lists](key-list-left-out-a-key.md) and [brief meetings](old-reads-after-a-brief-meeting.md).

**A guess at the first.** The opening lists the hung host's unsynced batch as taken over, so its answers count, but the new host does not wait for a holder with a failed disk.

That was right, and is [fixed](../decisions/an-answer-counts-only-if-built-on.md).

**Test.** The seeds were expected failures until each cause had a script. A seed's timing does not outlast changes to the product.
