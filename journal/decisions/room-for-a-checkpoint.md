# Room for a checkpoint, whatever a merge brings

**The problem.** Only a checkpoint gives a disk's room back, and it needed a second copy. The store's limit allows three copies. Two full islands need four:
the old checkpoint, the parcel, and a new checkpoint of twice the size. The logs then had no limit, and [filled every disk](../bugs/mesh-filled-its-own-disks.md).

| Option | For | Against | Verdict |
|---|---|---|---|
| Lower the limit to a quarter of the disk | One line | Every full store loses a quarter. It helps no third island, and no filled folder | Not built |
| Rewrite the folder from memory whenever it is cramped (a rough patch) | No new format. It passed the three cases | 623,400 deletes took 5 rewrites a node, each with some writes on one disk. With a rule of two other disks, a pair could never delete its way out | Kept as the last resort |
| Copy forward, and cut the old files short as their keys are rewritten | Needs the least room | Files that are cut short lose their parities and claims, and a piece frees less than its keys' whole states take | Not built |
| A checkpoint in parts, by a hash of the key | Needs no peer and no protocol, and no write is ever on fewer disks | A parcel still counts twice until the checkpoint ends | **Chosen** |

**Why parts are safe.** A checkpoint already shows records beyond its claim, whose logs stay. A newer part under an older checkpoint is the same thing.
There is one difference: it lacks the markers that were freed meanwhile. An earlier value that had come late is still in the log, and a replay brought its key back.
So a replay skips the states that a part's own claim covers. My first test of that passed without the fix, since the freeing record came after the value. It now fails without it.

**How many parts.** Each has 160 KiB of parities, and one is on the disk twice. The sum is least at the square root of the store over 160 KiB: 20 parts on 128 MiB, which cost 3 and 5 MiB.

**Why the rewrite stays.** A folder that 0.6.0 has filled has no free byte. And some merges fit once but not twice, such as three full islands, or the second merge of `moving-losers-fills-the-disks`.
Unlike the patch, it first starts a new log and asks only about the earlier ones, so the log does not pause for answers. It measures the checkpoint by a dry run before it removes anything.

**Wrong on the way.**
- A rewrite took its shape from the budget, which went by files that had just gone. It wrote one file, so the folder was cramped again, and was rewritten without end.
- The first node to take in a merge gave up its copy, since its equals still advertised room. It now gives way only to disks that are a quarter larger.
- Every node with a waiting merge lowered its standing, and the host changed every 20 s. Now only one does that another would outdo.

**Numbers,** on four cores, with four keepers on disks of 128 MiB:

| Case | 0.6.0 | Now |
|---|---|---|
| Draining 2,530 jobs | Stopped for good near 1,600 | All, with 52 MiB free after the merge and no rewrite |
| Deleting 664,200 long keys | Stopped for good near 283,000 | All in 49 s, with 12 checkpoints. The slowest `DEL` took 2.4 s |
| Two merges of 20 MiB of losers | Stopped for good | Both end, the second with one rewrite a node |
| Folders that 0.6.0 filled, with no free byte | | 2,529 of 2,530 jobs. The other was most likely a pop in flight as 0.6.0 stopped |

A storm of splits and `SIGKILL`s, 36 of them in the middle of a checkpoint, on disks of 24 to 128 MiB, lost none of 52,000 confirmed writes.
The simulator's storms passed 32 new seeds with every checkpoint forced into parts.

**Costs.** A disk with four times the store and 32 MiB writes checkpoints as before. A parcel may wait a second or two for a checkpoint on a smaller one, and writes wait for one when logs run out of room.
Past 1 GiB, a 32nd of the disk is kept free, in place of 32 MiB.

**Parts that fit are compared too.** A model-run tester of storage found that a folder in parts stayed so, as long as they fitted. After a merge of 3 MB of copied values they took 37 of 64 MiB,
the limit went by them, and every `SET` was refused. The dry run had skipped the comparison to save time. It now always compares, which costs a second dry run when a folder in parts is cramped or has joined a large parcel.
`disks/parts-stay-swollen-and-refuse-values` holds, with 52 MiB free, and `TestKeysThatCompressOnlySideBySideStayInOneFile` fails without the change.
In one run of plain writes with no merge, the folder took 117,200 such keys before a refusal. The tester had seen 15,984, and 76,608 on 0.6.0.
A folder that is neither cramped nor merging is still not measured, so its parts may be larger than one file would be.
