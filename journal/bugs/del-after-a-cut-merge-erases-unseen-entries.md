# After a cut merge, a `DEL` erases a stream's entries from the other side

**Found by** a model-run tester of the late fixes. It is older than those. **It is open.**

**How it shows.** Site b adds an entry in a split. In the merge site a adds one too, and so gets the key's head. A second split cuts the merge, and site a deletes the stream. After the heal, b's entry is neither there nor a conflict.

**Cause,** from the heads in the simulator. The `DEL` [spares the records that it lacks](del-after-a-cut-merge-erased-unseen-members.md). But b's host joins the stream's runs after the cut, and that chore writes a head. In `unite`, a chore's head that stands on a deleted write has all its live records deleted, and those include b's own entry. A `SET` or an expiry keeps the entry. By reading, any chore on the far side could do the same to a set or hash.

**A fix to try.** At feature level 2, have the `DEL` name the records that it spared, as an expiry does in `lapsed`, and leave those out of what `unite` deletes for chores. It changes the join, so the orders of merging must be tested again.

**Test.** `TestOpenADelErasesAnEntryThatACutMergeKeptAway`, and the open case `record/del-after-a-cut-merge-erases-unseen-entries`.
