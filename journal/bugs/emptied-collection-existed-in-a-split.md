# An emptied collection existed until the heal

**Found by** a model-run tester of the mesh, behind a thin link. [That form](cut-site-refused-its-collections.md) is fixed where the site has all the rows. The same followed any split that cut a merge short.

**How it showed.** An app removed the last member that its island had. `SCARD` gave 0, and `EXISTS` gave 1.

**Cause.** The head named records that were out of reach, and they may have added a member. An empty head would have hidden that member after the heal, so the host left it as it was.

**Fix.** The host now empties the head, and marks it as *vacated* (`internal/data/record/vacated.go`). Before any command on such a key, it undoes that if a member has come, or may be coming, or if a third island's write has won (`internal/island/order/vacated.go`). Its tidying does the same for keys that nobody uses. A read that finds a vacated head with members waits for that write, as for a value past its deadline.

**Why the answers are right.** The island serves what it has, and the merge gives what it would have given if the head had never come. A `DEL` finds no key and removes nothing. A plain `SET` makes conflicts of the members that are away.

**Test.** `TestACollectionThatIsEmptiedInACutMergeIsGoneUntilItsOtherMembersCome` fails without the mark, and in another way without the reads' wait.

**Cost.** Until the heal, a write that would give the key another type gets `TRYAGAIN`, unless it is a plain `SET`. For a moment in the merge, a scan can miss the key, and a watch can see it deleted. It needs feature level 2.

**Rejected, on paper.** Refusing the last removal would stop a queue's last job. Hiding the key only in answers would take a rule in every read and in every kind of op.
