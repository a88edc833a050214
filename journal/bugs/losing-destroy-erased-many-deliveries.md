# A losing DESTROY erased deliveries, and a SETID revived removed ones

**Found by** the developer of the first fix, and a model-run tester of that fix.

**How it showed.** Of 300 pending entries with a long consumer's name, 245 outlasted a `DESTROY` that lost to a `SETID`. And a `SETID` brought back entries that the other side's later `DESTROY` or `DELCONSUMER` had removed.

**Cause.** `DESTROY` ended the deliveries before anyone knew whether it had won. `SETID` made up for that by writing a batch of them again, and such a write passed for a claim.

**Fix.** `DESTROY` only closes the group's rows, and a new group of that name is a new generation. The host removes a closed one once the floor has its closing. If a generation loses with no `DESTROY`, its deliveries move to the winner. `SETID` writes no delivery. See [the decision](../decisions/groups-in-a-merge.md).

**Test.** `TestALosingDestroyErasesNoneOfManyDeliveries`, three new stories of `TestGroupsMergeByTheOrderOfTheirCommands`, and the case `types/setid-brings-back-removed-deliveries`. `TestAGroupThatIsOftenMadeAgainKeepsFewRows` checks the removal.

**Cost.** It needs feature level 2. A destroyed group keeps its memory for as long as a marker would, and so while any node is away. Until then its rows count towards the limit of `COPY`, and a backup's group that is restored there has them too. A `CREATE` after a large `DESTROY` no longer gets `TRYAGAIN`.
