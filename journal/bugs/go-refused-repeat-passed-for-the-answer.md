# The Go client reported a saved write as refused

**Found by** model-run testers of clients and of guards (`clients/go-saved-evalsha-fails-as-noscript`, `guards/go-client-calls-a-saved-write-forbidden`).

**How it showed.** A write was saved, and its answer lost. The client repeated it for the answer, and returned that attempt's `NOSCRIPT` or `NOPERM`. The app then ran it again.

**Cause.** Any lasting error of a repeat passed for the first answer, except for two phrases.

**Fix.** An error that depends on the node, the user or the moment leaves the call `ErrUncertain`, and `Outcome` then says `Saved`.

Having the host give `NOSCRIPT` would get the first answer. But the ID would keep that error, so an app could not load the script and try again.

**Test.** `TestARefusedRepeatOfASavedWriteIsNotItsAnswer`.

**Cost.** The app does not get that write's answer.
