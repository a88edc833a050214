# Finished exports refused the next

**Found by** a model-run tester of the operator's tools. Case: `backups/finished-exports-refuse-next`.

**How it showed.** Of 120 exports, ten at a time with `--retry-for 1s`, 20 failed because the keeper was "serving 50".

**Cause.** Nothing told a keeper that a snapshot was done with, so each kept its place for 5 s after its last read.

**Fix.** A backup or an export ends with `ATOLL.RELEASE`, also when it fails. That travels as a read of the snapshot, so from a cache it reaches the same keeper.
The keeper cannot tell the last read by itself, since it knows neither the prefix nor the order. Nor can it tie a snapshot to a connection: one export uses up to eight.

**Cost.** One more command, and one more round trip, for which a tool waits 1 s at most. A tool that is killed still holds its place for 5 s.
Between nodes, the byte that said "take a snapshot" has a third value. No other message changes.

**Test.** `TestFinishedExportsLeaveRoomForTheNext` fails without the fix, on a keeper and on a cache. It also checks that an older snapshot keeps its values as later ones go.
