# A second reading of the tests that transactions changed

These verdicts are model-read, by a reader who wrote none of the changes.

| Change | As strict? |
|---|---|
| `TestNothingInATransactionRuns` became `multi_test.go` | Yes. Each way to end a transaction without running it is still checked, on both roles. |
| `backlog_test.go` expects `QUEUED` | Yes. It still shows that a late `MULTI` holds, and that the increment did not run. |
| `TestARefusedTransactionLeavesClientsInStep` became `TestTransactionsOfOldAndNewClients` | No. No stock client met `EXECABORT` any more. Three go-redis and two redis-py versions now do. The JavaScript clients still do not. |
| The audit's promise `transaction` | Stricter on data. But it checked the `ECHO` only after a saved `EXEC`, and `lone` left transactions out. Both are mended. |
| The audit takes `TRYAGAIN` and `UNCERTAIN` for `EXEC` | Yes. These are a write's answers, and `STALE` is no longer taken. `serves` still forbids them at rest, and `refused` and `outcome` check what they claim. |
| `PFADD` in place of `LPUSH` as an unknown command | Yes. |
| `FLUSHDB` inside `MULTI` is "not allowed" | Yes. Nothing runs, and `NOPERM` is tested outside a transaction. |
| 209dfcc: the drill dates a keeper that drops its copy by the others | Sound. Its answers must still match, and every remaining keeper must have its fingerprint before and after. One that does not answer spoils that. It passes runs that failed only for the time that reading took. The dropped copy is vouched for by its fingerprint, but could not be read before either. |

One test was changed in this reading, and needs a reader of its own. In `TestATransactionOfAClientThatHasGoneIsPutBeforeItsRival`, a transfer behind `SET a 10` must now leave `[10 1]`. It had required the dropped `[10 nil]`.
