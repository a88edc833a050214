# An HTTP app with another app's token could never write a key that the other kept writing

**Found by** a model-run tester of apps (`test/cases/commands-run/handed-token-starves-http-writer`).

**How it showed.** With no fault, all 20 `PUT`s of an app 100 ms away got `TRYAGAIN`.

**Cause.** Two apps with one token are one session, and the nearer one's later writes overtook the other's. [The cure for a connection](held-up-before-the-node.md) remembers its refusals, and an HTTP request has none to remember by.

**Fix.** Such a refusal carries the token of a new session. Only an app that reads the answer gets it. Its floor is above any write that the app has given up on, as after a lost connection, so the old ID is not needed to order those.

**Test.** `TestAnOvertakenAppGetsASessionOfItsOwnAboveItsEarlierWrites` in `web`.

**Cost.** The next write waits up to 1.9 s for that floor, also when the write was too late for another reason. A write that the network still holds from the app's earlier Redis connection, and that has reached no node, is no longer known as its own.

**Rejected.** Counting refusals in the token, and sparing the app the check as on a connection. A write that it gave up on meanwhile could then replace its next.

## The fork starved the app too

**Found by** a model-run tester of this fix, who put 10 ms between each answer and its retry (`test/cases/commands-run/forked-http-session-still-starves.py`). The app never saved a write. The first case had passed only because it retries at once.

**Cause.** The new floor is about the retry's own ceiling. The node holds the retry for that floor, so it was too late again, and forked again.

**Fix.** A write that may have waited for its session's floor gets no fork. The app now has two refusals, as on a connection, and then saved 78 writes in 12 s.

**Test.** `TestAWriteThatWaitedForItsForksFloorGetsNoOtherFork`.

**Cost.** A token that two apps share within about 3 s of its fork is forked only after that time.

**Options that lost.** Waiting out the floor before asking for a ceiling saves the second refusal, but an answer could then take 4.3 s. Holding the first refusal until the floor has passed leaves out the writes that the app gives up on meanwhile.
