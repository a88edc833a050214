# A confirmed subscription heard nothing

**Found by** a model-run tester of clients (`test/cases/clients/subscribe-after-refused-one-hears-nothing.py`).

**How it showed.** After the last of three pipelined `SUBSCRIBE`s got `NOPERM`, the next was confirmed but never came into force.

**Cause.** The connection counted the subscriptions that it had asked for, and a refused one was never counted down.

**Fix.** Each call is marked instead, and ends its mark however it is answered.

**Test.** `TestALimitedUsersPipelineAnswersAsSingleCommandsDo`.

**Cost.** None known.
