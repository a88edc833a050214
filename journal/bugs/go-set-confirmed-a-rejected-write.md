# The Go client confirmed a `SET` of a stock

**Found by** a model-run tester of clients (`clients/go-set-confirms-a-rejected-write`).

**How it showed.** A `Set` of a stock ended `UNCERTAIN`, and the call returned no error. The value was nowhere.

**Cause.** The `SET` had run and failed, so its outcome was `SAVED`. The client took that for the only answer of a `SET`.

**Fix.** A request of plain `SET`s that all met stocks gets no receipt, so it is `NOT_SAVED`, and the retry gets the error. A `SET` with an ID is asked for its answer.

**Tests.** `TestASetThatMetAStockHasNoReceipt` and `TestARefusedRepeatOfASavedWriteIsNotItsAnswer`.

**Cost.** One more round trip to settle a `SET` with an ID.

## In a pipeline

**How it showed.** Pipelined writes share one outcome. So such a `SET` was still confirmed if it was in one `DoMany` with a write that was saved (`clients/go-pipeline-confirms-a-rejected-write`).

**Fix.** A keeper gives a `SET` of a stock a request of its own, as it did an `MSET`. A cache does so for every write.

**Test.** `TestASetOfAStockSharesNoOutcome`.

**Cost.** A keeper takes 20 ns longer for each pipelined `SET`, and 160 ns if its store has a stock.

## A stock that the keeper has yet to get

**How it showed.** In a merge the keeper did not know the stock, so the `SET` shared a request and its `SAVED`.

**Fix.** A request says whether it has several commands, since a transaction's other commands must still run. If a `SET` in such a request meets a stock, the host refuses all of it. Its writes get `TRYAGAIN`, and their next tries go alone, as after any final refusal.

**Tests.** `TestASetThatMeetsAStockSharesNoReceipt` and `TestTheHostLearnsWhichRequestsAreShared`.

**Cost.** One byte for each shared request, and one retry for the writes beside such a `SET`. Giving that request no receipt would be free, but its saved writes would then be `NOT_SAVED`.
