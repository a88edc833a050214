# After a cut merge, a collection existed and was empty (4.7)

**Found by** a model-run recorder of clients' requests.

**How it showed.** An `EXPIRE` in a merge, and then a split. Until the heal, one transaction gave `hash`, 1 and no field.

**Cause.** The write brought the key's head and none of its rows. `TYPE` and `EXISTS` go by the head.

**Fix.** A keeper or host refuses a read of the members of a collection that exists only by rows that it lacks. Reads by name, writes and pops go on, and the first new member ends the refusal. Calling the key missing would have gone back on the `EXPIRE`'s answer.

**Cost.** Those reads are refused until the heal.

I first spared collections that may have been emptied on this side, for fear of refusing `LLEN` on each drained queue. That was needless: the pop that takes the last member in reach ends the key.

**Test.** `TestACollectionDoesNotExistWithNoMemberAfterACutMerge`; the case `collection-exists-but-is-empty-after-a-cut-merge`.
