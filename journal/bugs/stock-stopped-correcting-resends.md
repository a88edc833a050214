# A stock stopped taking back resent takes

**Found by** a model-run tester of the known issues (`known/stock-stops-correcting-resends`).

**How it showed.** 6,000 takes on both sides under the same IDs lowered the stock by 7,094.

**Cause.** Each correction was a line of the ledger, and they ended at 48 KiB. A counter's had no end at all, and grew its state.

**Fix.** One line or tally now holds [all that an origin counted too much in a minute](../decisions/once-in-two-islands.md#corrections-are-sums). If a correction still cannot be made, the host's status warns `uncorrected`.

**Tests.** `TestAStockTakesBackThousandsOfResentTakes`, `TestManyCorrectionsLeaveACounterSmall`.

**Cost.** None on the path of a write. During a pass, the host remembers the dots of the notes that it has added.

**Left.** A ledger is full after about 5,000 different minutes with resends.

**Since then,** corrections may take a ledger to four times the size at which commands are refused. `TestAStockTakesBackResendsOfThousandsOfMinutes` left 7,096 units of 13,000 before.
