# One write that could never run got its pipeline refused

**Found by** a model-run tester of plain use (`test/cases/plain/one-bad-write-refuses-its-pipeline.py`).

**How it showed.** On a keeper, `SET`, a `DEL` of a stock and `INCR` all got `TRYAGAIN` at every try. So did a large `SET` with 100 `EXPIRE`s, at its first.

**Cause.** Pipelined writes share a request, and the host refuses a request whole. The node judged sizes only by its store, and did not look for stocks.

**Fix.** One place, `sharing.go`, decides what may share. A write to several keys goes alone if one may be a stock. Sizes and stocks include what the connection's unanswered writes will make. If a shared request still gets a final refusal, the node sends writes to its keys alone for a minute, so that `TRYAGAIN` is true.

**Tests.** `TestAWriteThatMeetsAStockFailsAlone`, `TestWritesToAKeyThatTheirPipelineMakesLargeShareNoLargeRequest` and `TestWritesThatWereRefusedTogetherForGoodGoAloneAtTheirNextTry`.

**Cost.** In a mesh with stocks, a pipelined write to several keys reads each key's state once more. That was not measured.

**Rejected.** Running the refused commands again one by one. Later writes of the pipeline may have been saved by then, so they would take effect out of order.
