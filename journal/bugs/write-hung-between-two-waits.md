# A moved session's write was never answered (4.6)

**Found by** a model-run recorder of clients' requests.

**How it showed.** A session moved to a cache with its `IFLOST` token, and wrote. The cache became a keeper within 1.8 s. About one write in twenty got no answer, even after the heal.

**Cause.** Each wait set its own alarm. The wait for a floor set one, which rang early, as a far alarm does by design. By then the node had a store, so the wait for the token came first and set none. The code that should have refused the write left it to the floor's alarm.

**Fix.** Whenever the call at the front cannot be answered, one place sets an alarm for its deadline, and looks again every 100 ms after that. A wait that forgets its alarm is now late at worst, and within the timeout. The wait for a floor also sets its own where it returns.

**Test.** `TestAWriteThatWaitsForAFloorIsAnsweredIfItsCacheBecomesAKeeper`; the case `moved-sessions-write-hangs-on-a-new-keeper`.
