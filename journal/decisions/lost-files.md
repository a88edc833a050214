# Files taken from a running node

## The problem
`fdatasync` succeeds on an unlinked file. A host whose log was deleted confirmed writes until its next checkpoint.

## Noticing
| Option | |
|---|---|
| `fstat`, for a link count of 0 | Misses a moved file or folder. |
| inotify | Arrives after the confirmation, misses a moved parent, and the simulator cannot run it. |
| `stat` of the path: same inode, same size | Misses an older copy written over the log, and a cut that the next frame's growth fills in. |
| **That, and read back 8 bytes of each of the last two frames** | Chosen. A cut anywhere before them leaves a hole there. |

It uses `statx` with no times and `O_NOATIME`, so that looking does not dirty the inode. I did not measure those two apart.

`BenchmarkAppend`, one writer, 20,000 appends, alternating, on two cores of a busy machine:

| | Before | After |
|---|---|---|
| ext4, p50 µs | 224, 163, 189, 237, 199, 196 | 187, 177, 186, 190, 202, 199 |
| tmpfs, mean µs | 4.3, 3.8, 4.8, 5.1, 3.8, 4.9 | 8.8, 7.6, 8.8, 9.1, 9.3, 12.8 |

So it costs 4 to 8 µs a sync, which the disk's noise hides. The p99 on tmpfs went from about 9 to 45 µs. I blamed allocations, removed most, and it stayed.

Other files are not checked at each sync: a record carries its key's whole state, so a new write does not rest on them. An inventory is compared with the folder each second.

## Mending
Memory has everything but the sealed history, and that file stays readable while it is open. So a new log with the tail, the meta file and a checkpoint put it all back,
and pruning already knew how to copy the history. The node is unhealthy until then, since its earlier confirmations are on one disk fewer than promised.

Three nodes on two cores, 1 million keys, 200,000 conflicts, one writer; each loss on the host:

| Deleted | Whole again after | Longest write |
|---|---|---|
| Log | 0.8 s | 20 ms |
| Checkpoint | 1.6 s | 20 ms |
| History | 1.5 s | 20 ms |
| Folder | 1.9 s | 50 ms |

The tests found two things that I had not thought of. A log that was emptied still gives the one frame written after the cut, so a replayed tail could be out of order.
And a checkpoint's sweep was never synced, so a power cut could bring back a ruined parcel and report damage.

Making the folder again is dangerous in two cases, which are refused: another node's folder at that path, and another file system under it after an unmount.
The second has no test, since that needs a mount.
