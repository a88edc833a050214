# A take, a put and a take in one transaction were never accepted

**Found by** a model-run tester of transactions (`exact/take-put-take-is-refused`).

**How it showed.** On a stock of 3, `TAKE 5`, `PUT 4`, `TAKE 7` got `TRYAGAIN` at every try.

**Cause.** The host added all waiting puts before it shared the stock out. So it asked for 5 units for the first take, and none for the second.

**Fix.** A put counts only for the takes after it.

**Test.** `TestAPutInATransactionServesOnlyTheTakesAfterIt`.

**Cost.** None.
