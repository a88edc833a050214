# A saved transaction that published said `TRYAGAIN`

**Found by** a model-run tester of the clients, with go-redis.

**Seen.** At a split, 10 of 20 clients counted twice. They had sent a transaction again only because its error began with `TRYAGAIN`.

**Cause.** Messages go once their transaction is saved. If the host was lost just then, the `PUBLISH` had `TRYAGAIN` in its place, and go-redis gives that as the error of the whole.

**Fix.** That place has 0, as in a repeat, since a message may be lost. A `PUBSUB` there gets `ERR`.

**Test.** `TestASavedTransactionHasNoTryAgainInItsReply`.
