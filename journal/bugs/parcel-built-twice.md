# A parcel was built twice

**Found by** profiles of merges under writes: in five of six, both a host and its standby built a parcel.
Each build was then logged on four sites of three keepers in a chain, with 28,000 writes a second and 500,000 keys on six cores. A run has two heals of two islands, and one of three.

| Cause | Fix | Test, which fails without it |
|---|---|---|
| The tree crosses by the first link that comes up, often the standby's. About 0.5 s after the heal it moves to the host. The far side cancelled its transfer as a detour, and asked the host | A node that stays at its end of the crossing keeps its transfer, if both links are alike (`role/member/parcels.go`) | `TestAParcelIsBuiltOnceThoughTheTreeMovesToTheHost` |
| With three islands a peer takes two parcels in turn. If the first took over 3 s, the relay had dropped the second, and built it from its store | The relay keeps a parcel while a peer that lacks it is taking another, for up to a minute | `TestAParcelIsKeptForAPeerThatIsStillTakingAnother` |

| Two runs of each | Builds | Repeats at the four heals of two islands | Readable after each heal, s |
|---|---|---|---|
| Before | 8; 10 | 1 | 6.9, 9.3, 6.3; 5.8, 9.2, 5.2 |
| First fix | 10; 7 | 1 | 26.7, 10.5, 7.6; 6.2, 9.7, 7.4 |
| Both fixes | Not measured: its one run shared its cores with another drill | | |
| First fix, traced | 8; 8 | 0 | 6.1, 7.9, 5.5; 6.1, 8.5, 5.7 |

These are too few runs to give a rate, and other work loaded the machine. No gain in time shows above the noise.
In the run of 26.7 s, the next split came 7 s after the heal, before one site had its parcel. One build of the first kind came after its fix, and did not recur in two traced runs.

**Not chosen.** A longer wait for the tree to settle would delay every merge. Never cancelling would leave two transfers on one thin link ([parcels](../decisions/parcels.md)).

**Left.** The host still builds and relays whenever the tree crosses by its link from the start, as it did in most heals. A site between two other islands builds a parcel for each.

**Wrong guesses.** The first fix at first kept any such transfer, and the runs above are of that form. `TestASiteFarBehindRejoinsOverAThinLinkThatDrops` then failed: a node went on with a new parcel, though the tree's peer could have resumed one that was two thirds across. Such a transfer is still cancelled.
The second fix first applied only to nodes whose `Room` was 0. Its test passed, but every real node sets that field.

## Tried and taken back: lists beside an import

Lists of keys are made on the lane that builds and imports parcels. A paced import holds that lane for seconds, and a host with no list asks about every key.
I moved them to the lane of history reads, with a second check for freed keys at a list's end.
One seed in six of `TestTheBestNodeTakesNoIslandOverAThinLink` then failed: a write behind a link of 1 Mbit/s waited 5.4 s. I did not trace why, and had not measured the gain.
