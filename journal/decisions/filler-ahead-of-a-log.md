# A log's frames are written over filler

**Problem.** After a power cut, a bad last frame was either torn and never confirmed, or confirmed and then damaged. If the damage was zeros, the two disks were the same, byte for byte. We had listed that as something that no node can know.

**The wrong guess** was that the disks must be the same. They were only because the room ahead of a log held zeros, which is also what damage leaves. A tear leaves what was there before, and the writer chooses that.

| Option | Verdict |
|---|---|
| Take every bad last frame for damage | On paper. Any power cut under load would stop a cut-off site until it met the others, with no bound |
| Sync the seal before confirming | Built and measured. It doubles each of a write's two or three waits for a disk. Damage to the frame and both seals would still pass |
| **Fill the room ahead with a pattern** | Chosen |

`BenchmarkAppend`, one writer, 500 appends, on ext4 on a busy shared machine. Medians in µs, from three alternating runs:

| Frame | Before | Filler | A synced seal |
|---|---|---|---|
| 200 bytes | 276, 318, 318 | 291, 270, 202 | 581, 633, 513 |
| 1,000 bytes | 287, 223, 313 | 299, 254, 274 | 402, 974, 649 |
| 30,000 bytes | 838, 790, 955 | 428, 426, 375 | 931, 1,417, 942 |
| 1 MiB | 5,756, 6,050, 5,487 | 8,510, 8,637, 8,833 | 6,746, 5,889, 6,654 |

Small frames were already written over zeros that had been written, so nothing changes for them. Frames of over 3 KiB went into a hole, to save writing each block twice. That was a false economy up to the size of the room: a sync into a hole waits for the file system's journal.

**Costs.**

- Every block of a log is written twice. A frame that is larger than the room ahead, 128 to 256 KiB, takes about half as long again. More room for such frames would hide some of that, and was not tried.
- Frames are padded to 64 bytes, by 40 on average, so that one rule covers every tear: some piece ends in filler.
- A power cut that ruins both the sector being written and its guard now counts as damage. That keeper waits for a whole host, or for every known node.

The filler is one fixed word, so that tools can find a log's end. A frame whose own values hold that word at the end of a piece can still pass for torn if it is damaged. No ordinary value does.

## A test that padding made flaky

`TestADamagedLog` flips a bit a tenth of the way into a log, and waits for the node to report damage. It failed once, with no report. Frames are now padded with zeros that no checksum covers, and a flip there harms nothing. The test now flips the next byte that is not zero.
