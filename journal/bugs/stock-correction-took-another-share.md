# A stock's correction was taken from another site's share

**Found by** the simulator, when an unrelated change moved its timing.

**How it showed.** A supply with one ID had run on two sites. After the merge the stock had the right total, but one site's share was too small, and the other's too large.

**Cause.** A correction can wait for units. If less was due when it ran, it took the smaller amount by the plan that it had made for the larger.

**Fix.** It then takes the plan of the moment (`stock.Host.Uncount`).

**Test.** The row "a supply of two sites" of `TestAStockCommandThatRunsInSeveralIslandsCountsOnce` failed with seed 1.
