# A horizon of an earlier release removed new losers

**Found by** a model-run tester of the operator's tools (`merges/upgrade-horizon-eats-new-losers`, `merges/upgrade-drops-split-losers`, `merges/upgrade-revives-aged-loser`).

**How it showed.** After an upgrade from 0.1.0, a split that was healed afterwards lost its losers at once. With a horizon that a wrong clock had put a year ahead, so did every later split. And a loser that had aged out came back if its winner was young.

**Cause.** The old horizon is a time. It was applied to every loser for good, and to the later of its own time and its winner's.

**Fix.** That time now removes only entries that the old format archived. For losers that were still in their keys' states, each keeper notes what it held when it first opened its old folder, and has that saved as a horizon with the time.
It removes a loser that is older than the time, if that copy held both it and its winner. The mesh clock may now be corrected to before an old horizon.

**Test.** `TestAnOldHorizonRemovesJustWhatHadLostByTheUpgrade` in `core`. The tests of pruning in `replica` now write the new kind of horizon, since their entries are of the new format.

**Cost.** One more kind of horizon, and one more rewrite of the history after an upgrade. Until the first host of the new release has saved it, a keeper may list an aged loser.
