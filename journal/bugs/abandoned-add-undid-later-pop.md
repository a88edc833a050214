# An abandoned `ZADD` undid its session's later pop

**Found by** a model-run tester of clients (`clients/go-abandoned-zadd-undoes-later-pop`).

**How it showed.** A proxy held a `ZADD`. The client gave up, and saved a `ZPOPMIN` of that member. The `ZADD` then put it back.

**Causes.** Only some listed kinds of write took their session's doubts along. A member had a floor only if both commands named it. And the host took any two writes of one collection for harmless to each other.

**Fix.** Every write but a plain `SET` takes the doubts. A member has the floor of its collection. A write whose ceiling is below its key's stamp is refused, unless both writes only add to a number.

The test of all pairs showed one more cause. The host kept pointers to the ops that a request had run, and edits share one op's memory. So it remembered only the last member of a `ZADD`.

**Tests.** `TestNoWriteThatIsHeldUpUndoesItsSessionsNext` plays every ordered pair of writes on each type, with five kinds of doubt. Leaving out streams, 6,571 plays failed before the fix. Some of those were faults of the test's first judge, which still failed 18 after it.

**Cost.** A write to a busy collection that has been on its way for over 1.8 s is refused, as one to a string was. For 1.8 s after a doubt about one member, the session's writes to the others are timed ahead too. A token names up to 64 doubted keys in place of 32, which is about 700 characters more.
