# A written-off site's new keys went to the history

**Found by** a review, and shown in the simulator.

**How it showed.** A site makes 500 keys and is written off. The others delete and free 8,000 other keys. When the site returned, 20 of its keys were conflicts and had no value.

**Cause.** Freed keys shared the 65,536 places that have the times of their deletes, three to a key. After 8,000 deletes, about 3% of all other keys found a later time in each of theirs.

**Tried.** A write was let win unless its key had a write from before the floor, as a new key has not. That brought [deleted keys back](forgotten-site-undid-a-delete.md): `TestAForgottenSitesWritesMergeAsIfNothingWereFreed` and two other tests failed.

**Fix.** From a write-off on, or once a folder has been replaced, each keeper lists the freed keys exactly, by a hash of 64 bits (`store/freed_times.go`). The list is in checkpoints, and in parcels for copies that lack the floor.

My first version gave the list up as soon as the folder was running again, which is before its writes come. It now stays for five more rounds of freeing.

**Left.** No store of bounded size is exact for ever. In one run nobody else wrote the key, and the late write must win. In another the key was set, deleted and freed, and it must lose. A site that is really gone would make an endless list grow for nothing. So the list has a sixteenth of the store's room, and at most 64 MiB, which is 1.4 million different keys. The oldest then move to the shared places, whose error loses no value. A list on disk would raise that bound, but a join cannot wait for a disk.

**Tests.** `TestAWrittenOffSitesNewKeysDoNotLoseToTheDeletesOfOtherKeys`, which failed before, and `TestFewOfAForgottenNodesNewKeysAreTakenForFreedOnes`.

**Cost.** After a write-off, about 48 bytes of memory and 10 of each checkpoint for each key that is freed, up to that bound.
