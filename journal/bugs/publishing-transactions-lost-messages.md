# Pipelined transactions lost their messages, and the Go client's could hold none

**Found by** a model-run tester of clients (`test/cases/clients/publishing-transactions-lose-messages.py`, `go-transact-cannot-publish.py`).

**How it showed.** Of 200 transactions 20 ms from the host, half were saved with `TRYAGAIN` for their `PUBLISH`. `Transact` with a `PUBLISH` always failed.

**Cause.** A transaction asked the host only as its reply was worded, and blocked its connection for that round trip. `ATOLL.ONCE` refused a `PUBLISH`, since a repeat would have sent it again.

**Fix.** A saved transaction's messages go ahead of its turn, in order, and its reply waits for them. Under an ID only the attempt that ran sends them, and a repeat's `PUBLISH` gives an error. The Go client sends a transaction that can have no ID without one.

**Tests.** `TestPipelinedTransactionsPublishInOneRoundTrip`, `TestOnlyATransactionThatHasJustRunPublishes` and `TestATransactionPublishes`.

**Cost.** None. The 200 transactions take 0.1 s.

**A fault of the first fix.** It missed an `ATOLL.EXEC` inside `MULTI`, whose `PUBLISH` then crashed the node. The fuzz test of arguments found that (`TestATransactionInsideAnotherPublishes`).
