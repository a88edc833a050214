# A longer `--timeout` hid resends

**Found by** a model-run tester of the operator's tools (`test/cases/count-once/long-timeout-counts-twice.py`).

**How it showed.** With `--timeout 10s`, 22 of 24 resends after a wait of 1 s counted twice.

**Cause.** The least wait that counts as a client's timeout was a quarter of the node's own.

**Fix.** It is 0.6 s at most. So is the wait for a close behind a held-up write.

**Test.** `TestAResendIsKnownWhateverTheNodesTimeout`.
