# A repeated take blocked the take behind it

**Found by** a model-run tester of the core (`test/cases/core/repeated-take-blocks-its-pipeline.py`).

**How it showed.** A resent pipeline of two takes got `TRYAGAIN` at every try, if the first had run and the second needed the rest of the stock.

**Cause.** The host set units aside for the repeat, before its ID was looked up.

**Fix.** It announces no take or put whose ID has run. That is one more look at the notes, for IDs of stock commands only.

**Test.** `TestARepeatedTakeLeavesItsUnitsToTheNextInItsRequest`.

**Cost.** That look. Not measured.
