# The Go client confirmed a `SET` of a stock

**Found by** a model-run tester of clients (`clients/go-set-confirms-a-rejected-write`).

**How it showed.** A `Set` of a stock ended `UNCERTAIN`, and the call returned no error. The value was nowhere.

**Cause.** The `SET` had run and failed, so its outcome was `SAVED`. The client took that for the only answer of a `SET`.

**Fix.** A request of plain `SET`s that all met stocks gets no receipt, so it is `NOT_SAVED`, and the retry gets the error. A `SET` with an ID is asked for its answer.

**Tests.** `TestASetThatMetAStockHasNoReceipt` and `TestARefusedRepeatOfASavedWriteIsNotItsAnswer`.

**Cost.** One more round trip to settle a `SET` with an ID.

**Left.** Pipelined writes share one outcome. So such a `SET` with no ID is still confirmed if it was in one `DoMany` with writes that were saved.
