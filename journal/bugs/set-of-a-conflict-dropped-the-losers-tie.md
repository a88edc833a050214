# A `SET` in a merge dropped the tie of an `MSET` that had lost its key

**Found by** a model-run tester of the fixes to merges: `test/cases/whole-reads/set-after-conflict-shows-half-of-mset`.

**How it showed.** As [before](set-in-a-merge-dropped-its-tie.md), but the other site had also set the key in the split, and won it. After the cut its `MGET` gave a mix that no site ever had.

**Cause.** A write replaces every sibling, and took its tie from the winner alone.

**Fix.** The host picks among all siblings' ties (`order/ties.go`). One that every side had at the opening gives way to one that a side may lack. If there are two of those, and the host still awaits one, the value is tied to its own write. It then counts as [a second `MSET`](second-mset-hid-the-first.md), which each side judges by its own missing records.

**Tests.** `TestASetOfAForkedKeyIsTiedToWhatASideMayLack`, and `TestASetInAMergeKeepsTheTieOfALoser` in the simulator.

**Cost.** After a cut, such a key is refused beside the others of that `MSET`, and a backup names it, until the heal or a `SET`.

**Left.** A value still has one tie. If both sides wrote the key with an `MSET`, the refusal rests on memory that a restart loses, and a third site does not have it; before, the winner's tie outlasted both. If the host has both writes and another site has only one, the winner's tie stays. These come from reading the code, and no case shows them.

[Ties that are ranges](../decisions/whole-reads.md) have since closed what was left.
