# A member's conflict left the list

**Found by** a model-run tester of collections, and then by 15,000 random histories and by histories that are merged in every order.

**How it showed,** and its causes:

- A member had lost with its head, and was listed from its row. Before the host archived it, a third island's overwrite or `DEL` came. A store kept such a loser only if it had lost to a rival in its row.
- A row's loser was archived. A `DEL` then hid the winner, and another island counted the field from nothing. The list took the loser for one whose winner had yet to come.
- Once the mesh had a floor, the archiving of a hidden loser also ended a live increment on it, which became a conflict. Both such a loser and the write of a forgotten node name their own base as their loss.

**Fix.** One function keeps each hidden loser that a change of its row or head would unlist, unless its head is only passing by and nobody has read it. An archived loser is listed once its row has seen the write that beat it. The last kind is told apart by its cause.

**Test.** `TestAMemberThatHasLostStaysListed` and `TestACountOnAListedMemberStaysItsValue`.

**Cost.** A write of a member looks up its collection if the store has any hidden row. A merge that deletes or expires hidden rows of a contested key looks at each of them once.
