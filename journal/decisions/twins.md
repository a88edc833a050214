# Copied folders

## Why the old checks missed them
- A refused process exited only if it was alone, and each copy had the other.
- An offer from an ID that was already linked was dropped, so a seed at the other island led nowhere.
- Only the younger process was ever told. If the copies were older, nothing happened, or the original exited.
- Where a link did form, the twins' adverts unseated each other, and the mesh lost its host meanwhile.

On the old code 15 of the 16 scripts in `internal/sim/twins_test.go` fail: 8 with a copy that runs on, 2 with the original gone, and the rest with a disturbed mesh.

## Who stays
Age says nothing about which is the original. The size of the island does, and is the same for all twins of one side, so a side loses as a whole.
A mesh of two and its copy tie, so the meta file counts starts on other addresses. A copy must have one more than it was copied with.
An inode or a machine ID would need the real file system, and a cloned machine keeps both. Moves come second, because a folder that was moved on purpose
must beat its old machine when somebody switches that on.

## Keeping the views apart
Sizes mean nothing once views have merged. A lagging size was the first plan, but it left the unseating. So a hello to a stranger comes with 2 bytes
of each member's boot, and a clash keeps the link shut. A quick restart clashes too. Its link waits until the old boot leaves the view, for at most
250 ms and one and a half round trips.

A hello is no evidence of life, since it can be replayed after its sender has died, and a verdict may now go against the linked process. Only offers count.

On real processes the second copy stayed up, alone, when the mesh's only seed pointed at the first. With three copies that would have been a second host.
So a loser tells its island where the winner is.

## The copies' writes
Renaming a folder would rewrite every file, since the ID salts their checksums. `--copy-of` leaves the label as it is, and gives only the process a new ID.
Logs cannot fork: the right to continue an origin lives in memory, so a copy's host always draws a new one.
