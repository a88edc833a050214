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

**Left.** A stock that has yet to reach the app's keeper, as in a merge (`TestOpenASetThatMetAStockSharesTheReceiptOfItsRequest`). The host could refuse the whole request, but it cannot tell a pipeline from a transaction, whose other commands must run. That was not tried.
