# Overwrites filled the disks for good

**Found by** a model-run tester of storage (`storage/overwrites-fill-the-disks`).

**How it showed.** An app fills a store with text, on two disks of 96 MiB, and replaces the values with binary ones that are no longer. No checkpoint fitted any more, the logs filled both disks, and not even a `DEL` was saved again.

**Cause.** The store's limit and the logs' limit both went by how well the last checkpoint had compressed. An overwrite that is no longer was always admitted. The disk was measured once a second, in which a quick writer fills a third of it.

| Option | Verdict |
|---|---|
| Count every store as if it did not compress | Simple, but it halves what such a disk holds of text, and helps no folder that is already larger. Not built. |
| Refuse overwrites whenever the disk sets the limit | A full store could not be updated, though most overwrites do no harm. Not built. |
| Bound the logs by the worst case, and refuse only once a checkpoint has proved too large | Chosen. |

**Fix** (`island/room/disk.go`, `island/order/room.go`).

- The next checkpoint is at most the last one and the logs since. The logs wait before that could pass 5/12 of the disk, or crowd itself out. Between measures the folder counts its own files.
- Once a checkpoint has 3/8 of the disk, or the next may not fit, the host refuses new values. If none fits and the disk is in its margin, it refuses increments too.
- A store near its limit that has shrunk by 1/32 gets a checkpoint, so deletes make room even if the data compresses.
- A kind of write that is not listed counts as growth.
- A third keeper with a smaller disk filled it, and stayed failed after the store had shrunk. It now gives up its copy, and takes a new one once the store fits.

**A wrong guess.** I took each measure for true. A full store of random values then refused 8,168 of 25,320 harmless overwrites. A file that is being removed is neither listed nor free, so room now counts as lost only once two measures lack it.

**Tests.** `TestOverwritesThatCompressWorseFillNoDisk`, `TestAKeeperWhoseDiskWasTooSmallComesBackOnceTheStoreFits` and `TestEachShortageRefusesMore`.

**Cost.** A store that compresses and has filled its disks writes a checkpoint for about each 25th of the disk that it logs. Other stores and their commands do no more.

**Left.** A refusal is a small record too. Apps that retry for long enough, while no checkpoint fits and nobody deletes, can still use up the margin.
