# The store stayed full for want of a checkpoint

**Found by** a model-run tester of operator tools.

| Case | How it showed | Cause |
|---|---|---|
| `disks/new-disks-say-store-full` | On new disks of the same size, with 9 MiB of 100 in use, new keys and a restore were refused for good | Growth since the last checkpoint counts as if it did not compress |
| `backups/history-blocks-restore` | A backup with history could not be restored to the same nodes | History counts as memory until a checkpoint moves it to the disk |

Only a growing log started a checkpoint, and the refusal stopped the log from growing.

**Fix.** Each measure starts one if such history is an eighth of the node's limit, or if the growth that it must guess at is more than the room that is left. Meanwhile that history may pass the memory limit by half.

**Tests.** `TestAStoreThatCompressesFillsItsDiskWithNoRewriting` in `room`, and `TestHistoryThatHasYetToReachTheDiskDoesNotFillTheStore` in `sim`.

**Cost.** A few more checkpoints as a disk nears its limit, and more on nodes with a limit under 256 MiB while history grows.

**Left.** Writes that outrun the checkpoint still get `ERR` for a second or two. A restore that is run again then goes on.

**On the way.** The test of history passed without the fix, since the simulator's nodes write a checkpoint every 16 KiB.
