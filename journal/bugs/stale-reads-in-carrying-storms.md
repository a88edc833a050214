# Two stale reads in storms with carried files

Sweeps of `TestCarryingUnderChaos` left three seeds untraced. All three are mended.

## The seeds did replay

The notes said that they passed when run alone, so the first suspects were nonces, hash seeds and map order. But each failed alone on its commit, and three logs of 730000143 were equal line for line.

The test sweeps twice, and in both seeds that were said to pass only the first sweep fails. Its last count is then "0 of 1 seeds failed". That line was probably misread. `TestAStormWithCarriedFilesReplaysExactly` now compares every packet of two runs that share a process. Ten seeds agreed.

## A node that lost its disk did not wait for its partner

Seed 740002002 on 1b760035. Files had no part in it. Two nodes were an island, and saved writes. One froze. The other started on an old disk, joined the rest of the mesh, and would have served without those writes 1.3 s into the break.

A starting node waited 2 s only if two known nodes were absent, since one is no island. But one is an island together with the starting node. A sound disk has all that such a pair saved. An old or empty one does not, and a script showed the stale answer with either, in 8 of 8 runs.

| Option | Verdict |
|---|---|
| Wait only after a lost disk | An old disk looks like a crash |
| The host says whether both were absent at once | That is true of almost every restart beside an absent node |
| After a start, wait if any known node is absent | Chosen. 20 of 20 runs hold |

The cost is that such a node reads 2 s after its start at the earliest, as it already did with two absent. A frozen node keeps its memory, so its rule is unchanged.

## A woken node took a carrier's word

Seed 730000143 on 0c8630b9. A keeper froze 1.3 s into a split, for 6 s. On waking it heard a member announce a file, and exempted its records. It would have served without a write that was 9 s old.

In that seed the split was real, and the guarantees can be read to allow the answer. But the node had timed no split, and could not know that. The file might have held its own side's writes from the time of the freeze. A link gives a woken node no exemption, and a file now gives none either. The simulator's judge is unchanged. Such a node refuses the file's keys until it has them.

Five scripts for the simulator did not show the fault. Their node's view was empty for a moment after it woke, and the members' return from that short break ended the excuse (`endSince`). In the seed, one link was renewed before the others were found dead. So the test drives the barrier directly: `TestAFileDoesNotExcuseWhatAFrozenNodeMissed`.

A first script seemed to fail, but did so without a file too. `servesOnly` inspects the store, and so reads keys that the node would refuse.

## Spare keepers never settled

Seed 730001225 on 0c8630b9. The guess was orphans, and there were none. All 16 nodes held the same records. Five kept a spare copy while a better keeper was held down for a minute, and gave it up at 91.9 s when the run was allowed to go on. They now count as settled meanwhile (`coversForStuck`).
