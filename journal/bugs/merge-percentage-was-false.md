# A merge's percentage was false

**Found by** a model-run test of the dashboard.

**It stuck at 99% after a short break.** No keeper awaits records that are out of reach, so all counted as done, and the highest figure was kept. The figure now stands still while any record is out of reach, and for a second after. It starts again if a transfer does.

**It was half the truth on a thin link.** The transfer and the join counted alike. The transfer now counts by the time that its chunks have taken, and the join at 10 ms a chunk. So on a busy machine the last part is slower than the figure suggests.

**Test.** `TestAMergesPercentageFollowsItsTransfer`. Before, it got 99% with a quarter of the chunks, and 24% with half.
