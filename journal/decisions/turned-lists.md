# An uncertain turn of a list stays open

**Problem.** `LMOVE k k` removes an item's row, and pushes a row with a new name. If it ends uncertain and another island has saved it, the app's next pop takes the old row on its own side. The merge then shows the new one. `TestOpenAnUncertainTurnOfAListBringsBackWhatItsSessionPopped` shows that.

This is **no pair of runs that look the same**. After the merge the host has both writes. The cause is that a row's name is both the item's identity and its position.

| Option | Verdict |
|---|---|
| The row keeps its name, and a turned cell carries its position | It removes the cause: a turn would merge as `LSET` does, and floors would order it. It needs a second tree in a list's index, and positions in `LSET`, `LINSERT`, copies, backups and putting back. Not built, since two others were rewriting the index and the store's collections in the same hour. **Start here.** |
| The pop also removes the name that the turn would have given | That name must be beyond the other island's end, which this one does not know. |
| The pop's pin overrules the turn | If the turn took another item, that one would be lost, since its old row has only a tomb. |
| The head lists what was popped in doubt, and a turned cell names its source | The head grows with each such pop for the whole split. |
| A chore removes the new row after the merge | The item would show, and could be popped, until then. |
| Refuse that app's removals until the heal | A worker that turns a list is in doubt at nearly every split, so it would always stop. |

None of these helps a script that pops an item and pushes it again.
