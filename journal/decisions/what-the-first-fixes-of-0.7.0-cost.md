# What the first fixes of 0.7.0 cost the main job

`tidewater` ran on `9b7edb46` and on `93898a9d` in turn, three times each, on an idle machine of 32 cores. All six runs kept every promise. The [figures](../../docs/figures.md#the-main-job) have the table.

Processor time rose by 0.5% at the median, which is inside the old range. One wait may be worse: at the last heal, of three islands, writes waited 2.2, 3.8 and 2.9 s, against 2.5, 2.3 and 1.9 s.
The new runs also lost more time to other tenants: 12, 6 and 16 s against 8, 7 and 2. The cause was not traced. The changes that could do it are the hold on the feed, and the check of room before a parcel.

Two single runs came earlier. `647ef619` broke the 5 s for 18,826 writes at the split of the host's site, with 946 s withheld, and lost nothing. `3d574f2a` kept every promise, with 37 s withheld.

No change was timed by itself, and no new table of where the time goes was made.
