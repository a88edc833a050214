# A merge over an idle satellite link missed its 30 s

**Found by** a model-run tester of the core: `test/cases/merges/idle-long-link-merge-misses-30s`. Two sides with 200,000 keys each, 600 ms apart on a link with no limit and no loss, took 37 s to merge. At 40 ms they took 3 s.

**Cause.** Backlog starts at 128 KiB/s and grew by at most 8% a round. A round is 0.75 s there, so the rate doubled every 7 s, whatever the capacity.

**Fix.** Until a backlog first meets a queue it grows by 16% a round, once the path has delivered over 2 Mbit/s. The case then takes 27.5 s, which is not much room.

**Test.** `TestBacklogFindsTheCapacityOfALongPathInTime`: 15 MiB in 30 s without the fix.

**Cost, and what lost.** Growth that is quick enough to matter overflows a thin satellite, since the news comes late. These are in virtual time, at 620 ms and 2% loss, over six seeds, with 100 small writes a second beside the backlog.

| Growth in a round | 25 MiB at 100 Mbit/s | Longest wait of a write at 3 Mbit/s |
|---|---|---|
| 8%, as before | 35.3 s | 0.7 s |
| 16%, until the first queue, above 2 Mbit/s (chosen) | 25.7 s | 1.3 s |
| 25%, the same, and at most 1.3 times the delivery rate | 25.3 s | 1.6 s |
| 20%, after any eight calm rounds, above 2 Mbit/s | 23.5 s | 2.0 s |
| 20%, at any rate | 19.8 s | 4.3 s |

**Left.** Much over 25 MiB still takes over 30 s at that round trip. If a path becomes long under an open link, the window first falls to its least, and the tester saw 2 MB take 30 s.
