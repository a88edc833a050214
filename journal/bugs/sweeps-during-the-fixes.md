# Sweeps while the last fixes came in

Each batch had 1,500 unused seeds of `TestChaos`. A seed replays only on its commit.

| First seed | Commit | Wrong answers | Waits over 5 s, with no bad link |
|---|---|---|---|
| 210000001 | `1f59c09` | 210000085: two hosts, 3 s after the last fault. Not traced. | |
| 210100001 | `aa61cba` | | |
| 210200001 | `2cbe142` | 210200904: an old read. Mended. | 210200335, 210200398, 210201337, 210201477, 210201489 |
| 210300001 | `731796b` | | |
| 210400001 | `ef1422a` | | 210400909 |
| 210500001 | `91ef838` | | 210500314, 210501295 |
| 210600001 | `68d00c6` | 210601494: two hosts. Mended. 210600815: an old read, whose cause is not confirmed. | 210600932 |
| 210700001 | `62e2703` | | |
| 210800001 | `9a01d3c` | | 210800574 |

Seed 210901211 at `0085e00` stood at 28.7 s of virtual time for half an hour. The simulator's check for a spinning node did not fire. The one stack that was taken is in the judge (`takesWord`), which goes through the breaks inside a loop over the breaks. Its batch is not counted.

Two scripts pass on CI's seeds but not on all: `TestReadsGoOnThroughStallsInAMerge/b-0900ms` fails 4 of 60, since the sites' link stays on a node that is frozen most of the time, and `TestIslandReturnsInOnePieceWithFreshNotices` about 5 of 100.
